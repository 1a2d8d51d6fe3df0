# Rewriting the concepts, the security page and the page for apps

## The problem

A model that tried 0.6.1 as a new user read 39,700 words on the main path, met 52 terms of our own, and could not understand three
passages. Each fix had added its case to the manual, and each attempt to shorten the manual had removed nouns and kept the cases.
The pages as they were are in d549fd60.

## The choice

Compressing again was what had made the pages unreadable. So we wrote them anew, and asked of each fact who needs it and when.

- A duty of an app, or a warning whose absence could give a wrong key, stays in the manual.
- A rule that the code applies by itself, and that a reader needs only to change that code or to explain a rare outcome, goes to its package's README.
- A list of old bugs is already in the journal, so the changelog gives each release's kinds of bug in a paragraph.

| Page | Words before | After | Goal |
| --- | ---: | ---: | ---: |
| Architecture | 4,075 | 2,948 | 2,500 |
| Security, with the limits | 5,185 | 3,070 | 2,200 |
| Apps, with publishing | 7,613 | 3,514 | 3,000 |
| README, and the known issues | 1,758 | 956 and 1,024 | |
| Changelog | 18,011 | 6,792 | |

The counts are those of `wc -w`, which includes code and the bars of tables. **Every page missed its goal.** What is left of the
security page is mostly assumptions and tables. We had also hoped for 300 words for each old release, but their upgrade steps and breaking
changes alone take 400 to 1,000. The known issues grew, since their rows needed nouns.

## Where the rest went

| Cut | Now in |
| --- | --- |
| How a server decides under a lease, its clocks, past values, and a removed server | `internal/serve/lease/README.md`, which also replaces the replica's copy of the table |
| The four marks of a move | `internal/sequencer/README.md` |
| Why a move hides nothing | `docs/specification.md` |
| Limits on connections and remembered tokens | `internal/transport/admission/README.md` |
| The tables of repeats, expected values and flags; unproven alarms; tuning a verifying server | `client/README.md` |
| Conflicts after a recovery, the publishing commands' details, and their speed | `internal/publish/README.md` |
| The failures of converting a replica of 0.5.0 | `internal/store/README.md` |
| The table of the client's calls; flags and HTTP statuses | Nowhere, since `go doc`, the reference and the OpenAPI file have them |
| The changelog's fixes and speed-ups one by one, and limits that held only during an old roll | The journal's entries for those rounds, and d549fd60 |

A test now holds the Go examples of the page for apps to copies that compile. Before, only the README's was checked.

## Words

"Bundle" now means only `public.json`, since the public API has that name, and the other bundle is a "node folder". Confusing the two
could have put a node's keys in an app. "Revision" could not be given one meaning, because a row's JSON field and a node's metric both
have that name and users depend on both. So the manual says "row revision" and "config revision". An "edge server" that verifies for
itself is now a "verifying server", which leaves "edge" to the proxy.
