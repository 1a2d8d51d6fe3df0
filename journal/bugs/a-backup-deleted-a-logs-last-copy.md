# A backup deleted a log's last copy

Found by a tester of 0.6.0, a model, as admitted/07.

**How it showed.** After `init --lost`, the next routine backup deleted that log and exited with 0.

**Cause.** A log without cells was taken for one that had retired.

**Fix.** The copy stays until the logs record a retirement, or `--give-up` names it. The report would also drop a log that a notice has left. We did not, since that recovery may have ignored the backup.

**Test.** `TestALogWithoutCellsStaysUntilItRetiresOrIsGivenUp`, which was not run without the fix. The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** After a recovery, each run exits with 3 until one has `--give-up`. No erasure reaches the kept copy meanwhile.
