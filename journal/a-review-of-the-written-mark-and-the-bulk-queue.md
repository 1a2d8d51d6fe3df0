# A review of the written mark and the bulk queue

A model that wrote neither change tried both on real processes. It found no loss, wrong value or hang.

## A phone's write through a recovery

[The argument](the-last-checks-of-the-safety-fixes.md) is that a published row cannot replace a phone's surviving write unasked.
Each run had eight labels: published only, written by a phone after a row or with none, erased, erased and written again, confirmed by a row, and changed after the chosen head.
After each step, a later row was sent for every label, and its outcome was read.

| Sequence | A phone's surviving write |
| --- | --- |
| Four recoveries in a row, three from backups, with a write and an erasure between them | Stayed `written`, or `erased` after an erasure. Late rows were in conflict, and naming the version resolved each label. |
| A theft, and then a recovery from a backup | Stayed `written`, also where a thief's row had replaced it. |
| A theft in a move, and two more recoveries | Stayed `written`. Confirming a flagged value added a version and ended the flag. |
| The same, where 0.6.1 had made the move | Was `erased` or `written`. |
| A recovery, a move, a seal and another recovery, with the move on either release | Was `written`, or `erased` after 0.6.1's move or an erasure. |
| A backup of 0.6.1, and this release's `recover` into replicas of 0.6.1 | Stayed `written`, before and after their upgrade. |

Two cases give `recovered` for a value that a phone wrote.

- **A row beyond the recovered head had replaced the write.** That is intended, since the service had already chosen to replace it. But the manual's table,
  the comment on `epoch.Recovered` and the argument's invariant all leave out this exception.
- **Replicas of 0.6.1 flag a value after a theft in a move.** The label stays `recovered` after their upgrade, and through a further recovery.
  The changelog's upgrade steps already ask for upgraded replicas in such a recovery.

## The class of a submission, and the queue

[Those changes](updates-are-not-bulk.md) were compared with the build just before them. Four cores of a busy machine ran the command and a whole trial cluster, with its data in memory.
A small `memory` for the sequencers made the epochs fill. Moves had `--rate 100000`, and their times include the wait for leases, to the nearest second.
The first row gives two runs of each build, and the others one. Each cell gives the earlier build first.

| Labels, value size, cells, `memory` | Import, s | Move, s | Writes refused, thousands |
| --- | --- | --- | --- |
| 100,000, 64 B, 1, 64 MiB | 17.9 and 16.8 → 17.0 and 16.9 | 24 and 24 → 23 and 23 | 3,664 and 5,118 → 111 and 119 |
| 14,000, 2 kB, 3, 64 MiB | 11.2 → 11.3 | 21 → 21 | 353 → 34 |
| 40,000, 2 kB, 1, 256 MiB | 8.9 → 9.1 | 18 → 19 | 61 → 6 |
| 100,000, 64 B, 3, the default | 6.1 → 6.0 | 17 → 17 | 0 → 0 |

The pace is the same within a period, and a tenth or less as many writes are refused.

With every sequencer and the mover on 0.6.1 and every replica on this release, an import of 20,000 labels, updates and a whole move succeeded, and `diff` found every value.
With the sequencers and one cell upgraded, the import and updates succeeded. The move waited for the other cells' upgrade, as the changelog says, and as the earlier build's did.

## Not tried

- A replica far from its leader, where one batch at a time costs most. These runs were on loopback.
- Users' updates under load while epochs fill, and a full epoch at a leader of 0.6.1.
- A recovery that is killed between its steps, and the outbox relay itself.
