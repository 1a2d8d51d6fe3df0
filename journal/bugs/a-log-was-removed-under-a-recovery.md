# A log was removed under a recovery

**Found by** the tester of the guards' fixes, a model.

**How it showed.** One operator's `init` replaced an unused log. Before that revision was handed out, another recovered into that log, and a phone saved a key there. Both commands passed, and the key went with the log.

**Cause.** Only a move took part in [the claims](an-unused-log-could-not-go.md). Our last fix had also made a removal possible while the old log cannot save, which is when recoveries are made.

**Fix.** A removal claims in both logs, where they can save. A recovery reads its target's claims before it fills, and writes its own just before the notice.

**Argument.** Both write the same record of the target, which has one version. The recovery's claim follows the verdict that rules out a cancellation, so a cancelled fill can still be removed.
A refused recovery goes on from the other folder, or once its own has reached that revision. The test runs the second way.

**What is left.** If the unused log was down at the removal, only the old log has the claim. A recovery cannot ask that log, and its copies may be lost or older than the claim.
To require the unused log to run would keep one that cannot start. `TestNoRecoveryEndsInALogThatWasDownWhenItWasRemoved` is an expected failure.

**Test.** `TestNoRecoveryEndsInALogThatIsBeingRemoved` fails without the fix.

**Cost.** A recovery and a removal each wait for one more head.
