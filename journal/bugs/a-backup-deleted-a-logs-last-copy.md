# A backup deleted a log's last copy

Found by a tester of 0.6.0, a model, as admitted/07.

**How it showed.** After `init --lost`, the next routine backup deleted that log and exited with 0.

**Cause.** A log without cells was taken for one that had retired.

**Fix.** The copy stays until the logs record a retirement or a recovery notice that passes the log by, or `--give-up` names it. Silence keeps it.

**A wrong first try.** We first kept a recovered log too, since its recovery may have ignored the backup. `TestScripts/backup` failed, rightly: no erasure reaches a kept copy, so every recovery would have left erased values in the backup.

The tools' tester, a model, then showed that a run from a colleague's folder dropped a retired log before it had that log's archive, after which no recovery could use the backup. The copy now waits for the archive too.
That tester's script passes once it publishes the archive first, as `init` now demands.

**Test.** `TestALogWithoutCellsStaysUntilItIsGivenUp`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** After `init --lost`, each run exits with 3 until the log is restored or one run has `--give-up`. No erasure reaches the kept copy meanwhile.

The tools' tester, a model, later found that step 9 of a recovery still promised that backups keep an abandoned log. The page was wrong, since no erasure reaches such a copy, and now warns that the next run deletes it.
