# A log was removed under a recovery

**Found by** the tester of the guards' fixes, a model.

**How it showed.** One operator's `init` replaced an unused log. Before that revision was handed out, another recovered into that log, and a phone saved a key there. Both commands passed, and the key went with the log.

**Cause.** Only a move took part in [the claims](an-unused-log-could-not-go.md). Our last fix had also made a removal possible while the old log cannot save, which is when recoveries are made.

**Fix.** A removal claims in both logs, where they can save. A recovery reads its target's claims before it fills, and writes its own just before the notice.

**Argument.** Both write the same record of the target, which has one version. The recovery's claim follows the verdict that rules out a cancellation, so a cancelled fill can still be removed.
A refused recovery goes on from the other folder, or once its own has reached that revision. The test runs the second way.

**Test.** `TestNoRecoveryEndsInALogThatIsBeingRemoved` fails without the fix.

**Cost.** A recovery and a removal each wait for one more head.

## A log that was down when it was removed

Only the old log then had the claim, and a recovery cannot ask that log. We left this open at first, since to require the unused log to run would keep one that cannot start. In the fourth part we weighed three fixes.

| Option | Outcome |
| --- | --- |
| Nodes refuse the revision | The removed log's nodes never get it. The operator just stops them and deletes their data. |
| The recovery reads the claim from the old log's copies | Those may be lost, or older than the claim. |
| `init` refuses unless the removed log saves the claim itself | Chosen. |

**The way on** for a log that cannot start is to delete its nodes' folders first, and then to say `--lost`, as for a sealed log whose data is gone. It can also stay, with a new log after it, so no way out of a disaster is blocked.

**Argument.** Either the log has the record that a recovery reads, or it has no node left to recover into. Only a false `--lost` brings the race back, and a move is refused even then.

**Tests.** `TestNoRecoveryEndsInALogThatWasDownWhenItWasRemoved` was an expected failure in which the removal passed. It now requires that removal to be refused, and fails without the fix. It still requires the refusal of the recovery.
`TestAnUnusedLogThatCannotStartGoesOnceItIsLost` runs the way on. Both use real processes. The fixer of disks, a model, read the changed test and found it as strict.

**What failed.** The tester of this fix, a model, showed that `init --dry-run` passed what `init` then refused, and that `--lost` was believed while the log's nodes answered. Both are now refused.
`TestADryRunForeseesWhetherAnUnusedLogCanGo` and `TestAnUnusedLogIsNotLostWhileOneOfItsNodesRuns` fail without that.

**Cost.** A script that stops an unused log before it removes it, or never starts it, now gets exit code 3. The changelog has the step. A dry run of a removal now waits for a head of each log.
