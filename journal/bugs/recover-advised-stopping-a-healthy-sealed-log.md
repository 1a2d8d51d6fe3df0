# `recover` advised stopping a healthy sealed log

**Found** by the operator's tester, a model.

**How it showed.** With a backup from before the seal, it said to stop every node of the sealed log. That would have abandoned the log at the backup's head.

**Cause.** It judged whether the log was sealed by the copies alone.

**Fix.** If the running sequencer says that its log is sealed, the refusal says so, and asks for one cell's data as `--copy`.

**Test:** `TestABackupFromBeforeTheSealLeadsToTheSealedLogsOwnCopy`, which also follows the advice.

**Cost.** None.
