# A cut-off replica backed up an erased value

A tester, a model, found this in leads/13. A sealed log's replica exported its values after any reading of the erasures, however old.
It now needs a reading from the last two seconds. So a sealed log cannot be backed up while the running log is down.

`TestASealedLogsReplicaThatCannotReadErasuresGivesNoBackup` covers it, though it was not run against the old code. The case passes.
