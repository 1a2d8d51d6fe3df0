# A stopped, retired log stopped imports and backups

Found by the tester of a production life, as life/07, and again for `import` by the tester of clients. Both are models.

**How it showed.** Between the runbook's last steps, `import` waited for two minutes and saved nothing, and `backup` saved nothing of the live log.

**Cause.** Both took every log with cells for one that must answer.

**Fix.** An import passes over any log whose end a later one records, as a publisher does. A backup passes over a silent log whose retirement is recorded, keeps its copy of it, and exits with 3, since no erasure reaches that copy.
We did not let the copy lapse there: the runbook may still have the operator start those nodes again.

**Test.** The script `retired_and_stopped`. Both cases, which fail on 0.7.0, pass with their controls.

**Cost.** None.

**What the fix broke.** Its tester, a model, found that `backup check` then failed a sound backup, if the kept copy was from before the seal. The rehearsal named that copy's head as the log's end. It now names none for a log whose archive the backup has. The same script covers that.

The same tester found the same failure between a recovery and its last step. A backup now passes over a silent log that a recorded notice has left, too: `TestTheLogThatTookOverIsSavedBesideTheOneThatDied`.
That broke `backup check` in the same way as before, since we had mended the check for archives alone. The rehearsal's heads now bind only the logs that it reads: `TestABackupBesideARecoveredLogPassesItsCheck`.
