# An idle registrar wrote nothing back after a recovery

**Found** by the clients' tester, a model. The registrar had the recovery's last revision, nobody asked it anything, and on a new disk it counted 0 of 3 statements.

**Cause.** [The earlier fix](a-registrar-never-wrote-back-lost-statements.md) began a new era when a log left the cluster file, but only a request noticed that. Its test made one.

**Fix.** An idle registrar compares the era every two seconds. That covers lost cohorts, exceptions and freezes too, since one reconciliation writes them all back.

**Test.** `TestARegistrarThatNobodyAsksWritesBackWhatARecoveryLost`, which found 0 of 3 without the fix.

**Cost.** A walk over the list of logs every two seconds, with no I/O.
