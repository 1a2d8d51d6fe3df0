# A cut-off replica backed up an erased value

A tester, a model, found this in leads/13. A sealed log's replica exported its values after any reading of the erasures, however old.
It now needs a reading from the last two seconds. So a sealed log cannot be backed up while the running log is down.

`TestASealedLogsReplicaThatCannotReadErasuresGivesNoBackup` covers it, though it was not run against the old code. The case passes.

**The fix caused a bug,** which a reviewer, a model, showed: the sealed log's refusal failed the whole run, so a running log with no leader could not
be backed up either. A run now keeps its last copy of the sealed log, saves the rest, and exits with 3. `TestTheRunningLogIsSavedThoughASealedLogsReplicasRefuse`
fails without that, and the reviewer's case passes. A place that has no copy from after the seal still gets nothing until there is a leader.
