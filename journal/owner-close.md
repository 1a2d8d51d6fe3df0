# Closing without proving where versions were added

## The problem

After [recaps](recap.md), a version that was alone in its window cost a sleeper nothing extra. But every version
of a busy account, and whatever the sleeper had in its own map still went the draft's way: the
frontier before the entry, then its ancestors, some twenty entries that no other phone wants. That was about 20 kB a version. In
a sample of 10,000 sleepers the busiest took 18 MB, and at full size 277 MB. Each version was also a question of its own, with its own
view update and log proof.

## Options

| Option | For each missed version | Outcome |
| --- | --- | --- |
| The draft's updates, and recaps where they apply | About 20 entries | What we had. It is still used in a live log. |
| Ladders in the distinguished entries, and one inclusion of each version in the next of those | One path, about 1 kB | Unsound |
| The same, and contacts never drop a version | One path | Sound only if every contact runs our next client |
| **The search of 7.2 for each version, in one descent** | Nothing, or about 1.4 entries of two paths | Chosen |
| An auditor of the whole log | One path | It trusts a third party, so the app has to choose it |

The second row was the plan, and the target of a kilobyte came from it. We had already rejected it once for recaps, and it fails
here in the same way. A contact that has seen a forged version and then a later one stops following the first, as the draft
tells it to. The log then swaps the value before a distinguished entry holds it. A search for a fixed version is worse: one that ends to
the left of the last distinguished entry is never monitored at all. The third row would mend that, but 0.2.0's phones and any other
client of the draft are contacts too, and an owner cannot know which of them looked its label up.

## The idea

The draft makes an owner inspect every entry at which a contact could have met a version. But a contact does not meet a version just
anywhere. It gets there by a search from the root, and climbs back the same way. An owner that makes the same search takes the same
turns, and can stop at the first entry where the version is the greatest. The contact has passed through that entry with its own
commitment, or has been shown a later version there, which the owner's ladder rules out. So the owner needs the top of the contact's
path, and not the bottom. For k versions in a window, the tops together are a binary trie of about 1.44 k entries.

## The argument

[Security](../docs/specification.md#why-closing-needs-no-positions) has the short form. Here are the cases. Both phones hold the final head, so each
entry has one prefix root. The contact accepted version v with commitment c, in a search that ended at t, and t is after the owner's
`start`, since earlier monitoring covered the rest. Let l and r be the nearest entries on each side of t, t itself counting as r, that the owner
inspected. They are ancestors of t, because the inspected entries include their own parents.

1. **The count at r is over v.** The contact climbed from t to a distinguished entry or the frontier, showing at each step the monitoring ladder of v or of
   a later version w. At the top of the climb the owner omits no lookup for a missing version. If it found a count of w or less, the two ladders
   would part at a step that one phone saw included and the other missing. Going down, the owner omits only versions at or above the count of the
   ancestor, and the contact's w is below that.
2. **The count at l is v or less.** The contact's search passed l and saw a step of v's ladder missing. Were the count greater, that step would be on
   the owner's ladder. The owner omits it only if an ancestor further left has it, and then the contact saw it there and omitted it too. The search starts at a
   distinguished entry, where the owner omits nothing.
3. **So v is the greatest at r.** The owner stopped descending between l and r, so their counts differ by one at most, or they are neighbours and it showed the gap.
4. **They compare commitments there.** v is above r's lower bound, so the owner looked it up with the value that it was told. By step 1 the contact showed v at r and no
   later version, so it showed c.

A page that ends inside a window changes nothing. The next page visits again only the ancestors to the right of that end, and any other entry has true bounds.

A version that the owner knew already is searched for like a new one. We took that to let it drop its own map, which was [wrong](closing-climbs-the-map.md). It cannot be done for the
middle versions of one entry, whose commitments it has not kept, so there it monitors first in the old way.

## Evidence

`TestClosingCatchesEveryLaunderedValue` plays every placing of two versions and one run of forged entries in a window of eight, with a contact for each head
and each kind of search. In 172 of them a contact is content and only the owner's descent can object. It objects in all.

The search for dishonest logs at first told us nothing. It passed 20,000 traces, and it also passed them with either half of closing taken out. No
move swapped a value away, and an owner that woke without having seen the seal did its first round in the old way. We added the move, a tenth of the
traces now build the story around it, and a phone that has slept two windows asks for the seal first.

| The client | Result |
| --- | --- |
| As it is | No unnoticed lie in 10,000 traces, of which 1,911 deceived a phone |
| Closing skips the distinguished entries | Found within 5,800 traces |
| Closing goes no deeper than them: the second option, less its inclusions | Found within 3,800 traces, and in all 172 placings |

Both are now planted bugs. The test of tampered fields found one mistake: a step could carry a commitment for a version that the page does not show to exist.

## What it saved

`BenchmarkCatchUp` has nine months and a move, in memory, with 4,000 labels. Its bytes are not compressed.

| Missed versions | Before | After |
| ---: | --- | --- |
| 0 | 139 kB, 28 questions, 4 round trips | 129 kB, 22, 4 |
| 3 | 188 kB, 28, 4 | 161 kB, 22, 4 |
| 20 | 268 kB, 48, 5 | 208 kB, 22, 4 |
| 200 | 3,779 kB, 244, 8 | 492 kB, 24, 5 |

So a further version costs 1.6 kB there, against 19.5. Paths are about twice as long at full size, so we expect about 3 kB. That misses the
kilobyte, and the second row of the options is why.

The drill had 400,000 accounts, all 47.3 million heads, and one cell of four replicas for each log, on a shared machine at a load average of 39.
The same 10,000 sleepers returned once with each client.

| | Before | e95fba1 |
| --- | ---: | ---: |
| The old log's servers, ms a sleeper | 5.9 | 2.5 |
| The new log's, which this does not touch | 1.9 | 1.2 |
| Mean, kB | 169 | 125 |
| 99th percentile, kB | 418 | 274 |
| The busiest, MB | 18.1 | 2.1 |

The second row shows how far the machine's load moved between the runs.

## What is left

Most of the bytes are now the full ladder in each distinguished entry, for the owner's label and the successor's. Neither half of a ladder can go.
Without its missing steps the log could hide a version there, and without its included ones it could show contacts an old one as the greatest.

A better compressor does not help either. For 300 sleepers' closing, 136 kB each, Snappy left 93.0 kB, its better mode 90.3 in three times as long, and its best 89.7.

A live log could use the same descent up to its last distinguished entry. We have not built that.
