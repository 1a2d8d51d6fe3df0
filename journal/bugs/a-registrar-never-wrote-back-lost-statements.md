# A running registrar never wrote back lost statements

Found by a tester of 0.7.0, a model, as fringe/02.

**How it showed.** After a recovery from a backup, a receipt counted statements that no log held. On a new disk the registrar counted none.

**Cause.** A cohort's journal and the logs exchanged their statements only when its batcher was made, which is once for each process.

**Fix.** They do so once in each era, which ends when a log leaves the cluster file. The batcher first finishes its writes and starts none, so the journal keeps the logs' order.

**Test.** `TestARunningRegistrarWritesBackWhatARecoveryLost`, which found 1 of 4 statements without the fix. The outside script and its control pass.

**Cost.** When a log leaves, the registrar reads the statements of unfinished cohorts again, as at a start, and phones' statements wait for that.

**Another way.** The tester of this fix, a model, recorded the receipt before the dead log left the cluster file. The registrar then passed over the finished cohort, so its statements stayed on one disk.
It now does that only as it starts. `TestAReceiptBeforeTheDeadLogLeavesKeepsNoStatementOutOfTheLogs` fails without that. A registrar that is down while the dead log leaves still passes over such a cohort.

A later tester, a model, stopped the registrar for that step. Only its memory said that a log had left, so it again wrote nothing back. It now goes by the cluster file, in which a later log has gone before the sealed one.
Until the sealed log leaves too, each start reads the finished cohorts' statements again.
