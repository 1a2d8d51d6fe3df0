# A freeze after a recovery dropped a cohort for good

**Class 3** (backups/01). Found by the tester of backups, a model.

**How it showed.** A cohort was enrolled after the last backup of the log that held its record, and that log was then recovered. The running registrar still listed the cohort, and recorded the freeze after a series that lacked it. The log could then retire without it, or never.

**Cause.** The registrar compared its disk with the logs only at a start, and after a failed write. A recovery is the one thing that takes records out of the logs, and it restarts no registrar.

**Fix.** It compares them again once any log has lost its replicas, before it next answers or writes. Until the dead log has left the cluster file its writes go there, and fail or are found missing afterwards.
As after a restart, a cohort that only the disk knew of makes `cohort freeze` ask for a count. Its message blamed release 0.2.0 alone, and now names both causes.

**Test.** `TestACohortThatABackupLacksIsFrozenAfterARecovery`, which ends on an empty registrar.

**Cost.** One more reading of the short series after each retirement or recovery. Not measured.

**The same tester's lead.** A recovery carries no series out of a sealed log, which is meant to stay. But one whose final head was never recorded counts as abandoned, and `init` let its cells go with the records about an earlier log.
With the registrar's disk lost too, cohorts would have gone unseen. `init` now refuses while such a log answers and the one before it has cells, unless it is named with `--lost`
(`TestASealedLogThatARecoveryLeftStaysWhileAnEarlierOneNeedsIt`). One that is stopped cannot be told from a dead one. Carrying its series instead could clash with what the registrar has written since the seal, and block the recovery.

**What is left.** Statements that the backup lacked stay on the registrar's disk, where the receipt takes them from, and are written to the logs again only at its next start. If that disk is lost first, they are lost like any update after the chosen head.
