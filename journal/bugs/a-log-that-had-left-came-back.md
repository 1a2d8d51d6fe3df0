# A log that had left came back, and was trusted

**Class 1** (backups/02, 04, 07) and **3** (backups/03). Found by the tester of backups, a model. All were in 0.4.0.

**How it showed.** The machines of an abandoned log booted between steps 7 and 9 of a recovery. `import` wrote to it and exited with 0, and `status` showed a sound cluster. A retired log's cell was put back on its kept disk, and served
a value whose erasure had succeeded meanwhile. And `recover --copy` read a folder on which a node was running.

**Cause.** The first two took the cluster file's list of cells for the truth about which logs count: in one it listed a log too many, and in the other one too few. In the third, only the folders that the command found by itself were locked.

**Fix.**

- Every few seconds an import leaves out each log that the folder's notice ends, or that a later log says was abandoned. So it also works before step 9. `status` exits with 3 for such a log, and says why.
- An erasure cannot name a label to a log with no replica, since only those have the key of its hashes. It now leaves one record for that log, which says that erasures were missed. A replica that reads it shows no past value and confirms nothing,
  like any that cannot read them all. A recovery carries the record on, and makes it again from the trail.
- Named copies are locked as `fsck` locks them.

**Argument.** `erase` exits with 0 only once that record is in the first running log, and in any that a recovery has filled, where the log's ordinary erasures would be. A replica reads all of those after each start before it shows a past value. The record deletes nothing.
An earlier release cannot parse it, and refuses for that reason.

**Tests.** `TestAnImportPassesOverALogThatARecoveryHasLeft`, `TestStatusSaysThatARecoveryHasLeftALog`, `TestASealedLogThatIsPutBackServesNothingThatWasErasedMeanwhile`, `TestANamedCopyOnWhichANodeRunsIsRefused`.

**What our first fix missed** (backups/07, same tester). An erasure by 0.4.0 left no such record. So `init` writes it before it puts a log back, if the folder's trail has an erasure that passed that log over.
The end of `TestASealedLogThatIsLostCanLeaveTheClusterFile` shows it. One by 0.4.0 in a trail that nobody brings cannot be known.

**Cost.** A log that is put back can still be archived, but gives no past values if anything was erased while it was out, and later erasures exit with 3 until it leaves again. A few reads for each such log in an `erase`, and for each running log in `status` and `import`. Not measured.

**What lost.** Having `init` refuse to put a log back would shut out a backup that turns up after `--lost`, and its archive with it. Asking the trail first would miss other operators' erasures.

**What is left.** An import goes on if a later log is silent and the folder has no notice, since a log that was only just added may well be down. So it takes an outdated folder, the dead log up and the recovered one down, all at once.
A phone that has not heard the notice can still save an update in an abandoned log that runs. It is told of the loss.

**Since then.** [Erasures outlast the operator's folder](../erasures-outlast-the-folder.md) takes up what this entry left open.
