# The leads of erasure, publishing and tokens

Testers, all models, had seen these once or only read them. Those that were bugs have their own entries:
[a restored source](a-restored-source-published-its-old-keys.md), [an import beside an upgrade](import-revived-an-erased-value.md),
[an empty dump, short hex and a read-only folder](publishing-took-bad-input-quietly.md), and [the registrar's check](a-cut-off-server-showed-values-by-version.md).

## Ruled out

| Lead | Evidence |
| --- | --- |
| The record of erasures syncs again after a failed sync. | It was a bug, and is mended: a failed write is cut off. `TestARecordWhoseSyncFailedIsNotTakenForStored` fails without that. |
| Purges took over 30 s on a busy disk. | `erase` now succeeds only after the purge, and waits for as long as that makes progress. So a slow disk costs time, and confirms nothing early. |
| Erasing beside a label of 512 MiB may need more than a lookup server's spare room. | Not run at that size. A server with no room confirms nothing, as `TestAServerWithNoRoomToPurgeConfirmsNoErasure` shows. |
| An unreadable former folder blocks erasures. | By reading, it does, on purpose: the folder may have the values. The refusal says to make it readable or remove it. |
| A field `Label` makes a row invalid. | By reading, only beside `label`, since names match in any case. The row is then ambiguous, and the refusal is visible. The specification now says so. |
| Shares of under 64 rows escape pacing. | By reading, they are admitted as phones' updates are. They still count against the epoch's room, and a refused row is `retry`. No row is lost. Their effect on updates was not measured. |
| A token's wrong guesses are forgotten with the token. | True. With [tickets](absences-gave-out-commitments.md), no number of guesses tells of a label that was never listed. |

## True, and not fixed

| Lead | Why |
| --- | --- |
| `init` of 0.6.0 drops `former_folders`, so a node is no longer asked about those. | That program cannot be changed. The changelog says to upgrade every operator's. |
| An old dump that is piped or copied passes the guard of `--replacing`, and revives an erased value. | It has the same bytes as a fresh dump of an account that still exists, which the flag is for. |
| A sealed log's erased labels are held outside the budget for memory. | By reading, each takes 16 bytes in a list, or an entry in a map. It was not measured. |

## The model of the account service

`TestSourceSeeds` passed 400 seeds, and found no bug. With the check for a stale row taken out, three of the first four seeds fail.
In its first form one seed stopped, since the model killed a whole log just as a witness had a head that the only replica lacked, and `recover` rightly asked for that loss to be named.
The model's lossless recovery now lets the replica outlive the sequencer by 100 ms. Its recoveries from a backup cover the loss.
