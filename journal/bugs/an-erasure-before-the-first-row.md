# An erasure before a log's first row did not refuse that row

Class 1, a known issue, and in no release.

**How it showed.** An erasure marked an absent or already erased label only in a log with the record `publishing`, which the log's first row wrote.
So if `erase` ended before that, a row that was on its way was saved, and the erased account got a value.

| Option | Verdict |
| --- | --- |
| Record that some erasure left no mark, and then refuse every absent label's rows | Not built. Every sign-up would need `replaces` for ever. |
| Have replicas consult the record of erasures | Not built. They hold it encrypted, on purpose. |
| **Every erasure leaves its own mark, in every log** | Chosen. The record `publishing` is deleted, with the code that carried it through moves and recoveries. |

Reading that code showed three more ways for `erase` to succeed with no mark, all in a log that a recovery had filled, where no absent label was marked.

- The recovery was cancelled after the label's rank had moved. Such a log now marks an absent label on the previous log's word that it has left, as any successor does.
- The notice was recorded, and the replica had yet to poll for it. An erasure now reads that record itself.
- The dead log left the cluster file before the notice. The erasure now destroys the values, and exits with 3 until the recovery is finished.

**Why it is safe.** If `erase` succeeds, every log with replicas took it, oldest first. The log where the label lives added a version with this erasure's opening, which no earlier row can name.
An absent label below the fence gets a tombstone, and then its mark in the next log. A move or a recovery copies the mark, and a recovery that may lose it records `rows-lost`.
A log that has not taken over, and whose predecessor is silent or gone, is asked for no mark. So it destroys values as it did before.

**A wrong turn.** The first fix also marked a cancelled fill's copy at each repeat. The next recovery took its third version for proof that the label had moved, and dropped a later value.
So a mark that destroys nothing always needs the previous log's word. `TestRepeatedErasuresDoNotMakeACancelledFillsCopyCount` shows it.

**The roll.** Servers of 0.5.0 admit and apply an erasure at version 0, since it is an ordinary write of that kind. A replica of 0.5.0 proposes no mark, but `erase` exits with 3 while any is left, since it cannot keep the record.

**Cost.** The name of a label that never had a value stays in the log once it is erased, and `import` refuses it. Each repeat of an erasure adds a version, of which the owner is told.
An erasure of an absent label by release 0.5.0 left nothing that could refuse a row.

**Tests.** `TestAnErasureBeforeTheFirstRowRefusesThatRow` and `TestAnErasureRefusesAFirstRowInALogThatARecoveryHasFilled`. The model of `TestRecoverySeeds` now requires the mark, and follows it through backups and recoveries.
