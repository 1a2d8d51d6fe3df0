# The leads of erasure, publishing and tokens

Testers, all models, had seen these once or only read them. Those that were bugs have their own entries:
[an old dump](repeated-publish-revived-an-erased-value.md), [a restored source](a-restored-source-published-its-old-keys.md), [an import beside an upgrade](import-revived-an-erased-value.md),
[an empty dump, short hex and a read-only folder](publishing-took-bad-input-quietly.md), [a sealed log's erased labels](erased-labels-outgrew-the-budget.md), and [the registrar's check](a-cut-off-server-showed-values-by-version.md).

## Ruled out

| Lead | Evidence |
| --- | --- |
| The record of erasures syncs again after a failed sync. | It was a bug, and is mended: a failed write is cut off. `TestARecordWhoseSyncFailedIsNotTakenForStored` fails without that. |
| Purges took over 30 s on a busy disk. | `erase` now succeeds only after the purge, and waits for as long as that makes progress. So a slow disk costs time, and confirms nothing early. |
| Erasing beside a label of 512 MiB may need more than a lookup server's spare room. | Not run at that size. A server with no room confirms nothing, as `TestAServerWithNoRoomToPurgeConfirmsNoErasure` shows. |
| An unreadable former folder blocks erasures. | By reading, it does, on purpose: the folder may have the values. The refusal says to make it readable or remove it. |
| A field `Label` makes a row invalid. | By reading, only beside `label`, since names match in any case. The row is then ambiguous, and the refusal is visible. The specification now says so. |
| Shares of under 64 rows escape pacing. | By reading, they are admitted as phones' updates are. They still count against the epoch's room, and a refused row is `retry`. No row is lost. On three cores, with a head every 200 ms, 10,500 rows a second in requests of 60 raised the median update from 0.20 s to 0.37 s. Requests of 1,000 gave 0.21 to 0.37 s. No update failed in three runs, and the slowest took 1.2 s. |
| A token's wrong guesses are forgotten with the token. | True. With [tickets](absences-gave-out-commitments.md), no number of guesses tells of a label that was never listed. |

## True, and not fixed

| Lead | Why |
| --- | --- |
| `init` of 0.6.0 drops `former_folders`, so a node is no longer asked about those. | That program cannot be changed. The changelog says to upgrade every operator's. |
| An outbox relay that is killed loses its check of the last batch. | [A restore takes back any record of that batch](a-row-outlived-its-sources-restore.md). The steps after a restore now end such a relay first, and if they are skipped, the account's next edit gets an error. |

## The model of the account service

`TestSourceSeeds` passed its first 400 seeds, and a later one found [a bug of the example](a-row-outlived-its-sources-restore.md). After that fix, it and `TestPublishSeeds` passed seeds 52000000 to 52000399. With the check for a stale row taken out, three of the first four seeds fail.
In its first form one seed stopped, since the model killed a whole log just as a witness had a head that the only replica lacked, and `recover` rightly asked for that loss to be named.
The model's lossless recovery now lets the replica outlive the sequencer by 100 ms. Its recoveries from a backup cover the loss.

## Publishing on damaged disks

The model that made these fixes tried this on real processes, and found no bug. One publisher sent new, repeated and late rows for 60 labels through a move, and every second revision left the value unchanged.
Each outcome was checked against the revisions that had been made and confirmed, and a phone read every label at the end.

| Cluster | Damage, to one node at a time | Result |
| --- | --- | --- |
| Three cells, in three runs | Each revision that a search of its files found, raised or lowered in place, on a stopped or a running replica. Flipped bits, a file cut in half, and an empty, an old and a full disk. | 17,160 rows, with no wrong outcome. Every node became ready by itself after a restart. |
| One cell, in four runs | Altered revisions, stopped and running. A cut file. An old disk. | The replica did not become ready again, and rows were `retry`. No outcome was wrong. |

We tried no read errors, and no damage to two cells at once.
