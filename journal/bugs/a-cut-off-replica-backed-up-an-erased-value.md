# A cut-off replica backed up an erased value

A tester, a model, found this in leads/13. A sealed log's replica exported its values after any reading of the erasures, however old.
It now needs a reading from the last two seconds. So a sealed log cannot be backed up while the running log is down.

`TestASealedLogsReplicaThatCannotReadErasuresGivesNoBackup` covers it, though it was not run against the old code. The case passes.

**The fix caused a bug,** which a reviewer, a model, showed: the sealed log's refusal failed the whole run, so a running log with no leader could not
be backed up either. A run now keeps its last copy of the sealed log, saves the rest, and exits with 3.
That still left a place with no copy from after the seal empty-handed. Such a run now asks the replicas for what they hold, by a call of its own, and also exits with 3.
So it may take an erased value, but no run that succeeds does, and the next one compares each partition's erasures and copies it afresh. Leaving the sealed log out would have cost sleeping phones its tree.
`TestEveryLogIsSavedWhileTheRunningOneHasNoLeader` kills the sequencer, and fails without that call. The reviewer's case and leads/13 pass.
