# A stranger follows the manual

## The question

The manual had just been rewritten. Can somebody who has not seen the code deploy, move and recover with it, and find nothing that needs a second reading?
**Not quite: every procedure reached its end, but four places gave a wrong result, and eleven more needed a guess or a second reading.**

## The method

The reader was a model, not a person. It had the README and `docs/`, and opened no source and no journal until it had finished. It read all the pages first, and so knew more at each step than a hurried operator would.
It used `init` and `node` on loopback addresses, with up to 22 nodes, 2,000 accounts and a real HTTPS server for the archive:

- a deployment with witnesses, recovery keys, two lookup servers and an edge;
- a backup and its check, an erasure, and a small app written from the client's page;
- a move through to retirement, with a phone that slept through it;
- a recovery from the backup alone, and on a second cluster one after a theft, with both rotations;
- the practice routes of the move and the recovery.

## What gave a wrong result

| What happened | Why | Mended by |
| --- | --- | --- |
| The app's `Attest` failed with "Options.Registrar is not set", so its cohort never finished. | The move adds a registrar and says that apps need no update. Apps learn of it from `addresses.json`, and no step said to publish that. | Publishing the archive is now a step of every change of the cluster. |
| After a theft, an account that the thief had erased stayed erased, although the backup was given. | The command trusts every erasure that the operator's own folder made, and the reader's thief had used that folder. The page had lost that condition. | The page says to list the erasures and withdraw the thief's. A second run then brought the value back. |
| `recover --copy old=FOLDER` found no store, and suggested `--lost`. | The example's `/mnt/a-1` looks like a node folder, which is what `fsck` takes. | The example and the message name `data/`. |
| `status` advised starting the old log at every stage of a recovery, and added "begin no recovery". | It had one remedy for any node that is down. The page said to ignore it. | See below. |

## What needed a guess or a second reading

All of these are mended in the pages.

1. The signature of `tokenFor`, which the reader guessed wrong, and where a trial app gets tokens.
2. Which key `Attest` takes, and that "until it succeeds" is never for a device in no cohort.
3. How to find a head from before a theft. `--head old=SIZE` works without a root.
4. Whether to rotate before or after stopping the log. The section on rotation also says to restart the nodes, which the witnesses must not do.
5. Whether step 7 of a recovery needs step 5's flags again, and whether a backup will do with no copy.
6. `rotate token-key drop` exits with 3, which the page did not say.
7. The page said that edges learn everything by themselves, but `init` asked three times for a new `edge.json`. Nothing said that phones bypass the edge for the registrar, or how to trust a self-signed certificate.
8. The practice move excepted a cohort that it had never enrolled, and failed. `receipt record` was said to wait, and refuses.
9. "Window", "voting cell", "token key" and "distinguished entry" were used before they were explained, and so was the purpose of `archive`.
10. The erasure's example had two flags that were explained only a section later.
11. Adding lookup servers did not say to change the cluster. Republishing after a recovery did not warn of conflicts. The practice recovery leaves nodes running.

## The messages

`status` cannot know why a log was stopped until `recover` has run, so it has three remedies. While no sequencer or replica answers, it says first to leave the log stopped if that was for a recovery or a retirement.
Once most witnesses report the closure, or a later log has the notice, it says only to keep the log stopped. We ask the witnesses and not the folder, because a colleague's folder knows nothing of the recovery.
Our first attempt hid every dead node of such a log, and an existing test showed that this lost the line about a dead auditor.

The doubt about a pin is now printed only if something shows that the silent log was sealed: the cluster file, or a later log's record. The price is that it goes unsaid while the later log is down too.
So its test moved from a cluster that is wholly down to one whose new log runs. `init` now names the new nodes, and mentions none if there are none.

## What the rewrite had lost

We read the thirteen old pages and the old changelog against the new. Besides the points above, we restored these:

- The old token key may work until `drop` exits with 0.
- Restore a sealed log only from a backup that was made after the seal. A sealed log's replica does not exit when it is replaced.
- No erasure reaches an unpacked or copied backup. An erasure that a recovery applies must be repeated for accounts that had moved.
- Erase a label before giving it to somebody else. An app must keep the bundle's pins when it sets options.
- In the changelog, a log with one cell is down while it converts, and an anonymous request carries no cookie. No upgrade step of 0.7.0 was missing.

The seven pages went from 20,356 words to about 18,900 by `wc -w`, or from 19,200 to 17,900 without the tables' bars and other marks. We cut sample output, repeated explanations, and the table of caveats, which `go doc` has.

## Not mended

- No fresh reader has tried the mended pages. Only the recovery after a theft was run again.
- Not run: systemd, rsync, a bucket, a token issuer, regions, a signer, an auditor, lookup cells, resharding, a cold start, a reseed and a halt.
- `status` calls a retired or abandoned log "Phones fail" until it leaves the cluster file, although phones are served. `status --wait` cannot be used meanwhile.
- Before `recover` has closed a log, `status` still gives the command that starts it, after its warning.
- `recover --stolen` applies the folder's own erasures without asking. It and its dry run now count them and say how to withdraw one, but the real run does not wait for an answer.
- If an `init` follows an unconfirmed `rotate token-key drop`, repeating the drop says that the next step is `add`.
- `Attest` names an option when the app knows no registrar, and not the unpublished archive. Nothing warns the operator of that either.
- `erase` counts lookup servers as replicas. Messages say "the log3 log", and `init` prints its advice about edges as if it were an error.
