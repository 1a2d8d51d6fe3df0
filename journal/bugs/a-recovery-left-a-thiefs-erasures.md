# A recovery left a thief's erasures in place

BK4, BK8 and V6, class 1. Found by the tester of restores, a model: restore/01, 05, 06 and 09.

**How it showed.** `recover --stolen --backup` exited with 0, and an account stayed erased. In 01 the backup had the key, but only under the log from before a move. In 05 the thief had used the operator's own
folder. In 06 the account had moved to the target. In 09 no backup had seen the key, and the command did not say so.

**Cause.** Nothing checked the accounts that ended up erased. A withdrawn erasure still explained a missing value, and values were looked for only in their own log.

**Fix.** [A recovery accounts for every account](../a-recovery-accounts-for-every-account.md), which also has the cost, the argument and the seeds. The key in 09 cannot be had back, so the command names
its account and needs `--accept-loss`.

**Tests.** Each failed with its part of the fix taken out: `TestAValueThatOnlyAnEarlierLogsBackupHasIsRestored`, `TestAfterATheftTheFoldersOwnErasuresAreAskedAboutToo`,
`TestAThiefsErasureThatTheTargetHoldsIsNamed` and `TestAValueThatNoCopyHasIsGivenUpOnlyByAcceptingItsName`. `TestARecoveryFromATheftLeavesErasedOnlyWhatTheOperatorNames` runs the command.
It replaces the test of the warning. The operators of six older tests now name their own erasures, or accept a named loss.
