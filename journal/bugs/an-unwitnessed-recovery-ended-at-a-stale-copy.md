# An unwitnessed recovery ended at a stale copy

Found by the tester of [an earlier fix](a-recovery-trusted-witnesses-that-knew-nothing.md), a model.

**How it showed.** With `--without-witnesses`, a replica's stale folder was taken for the log's end. The command asked nothing, and a revoked key came back.

**Cause.** The waiver, which is about erasures and closing the log, also lifted the question about the end. Lost witnesses, or a log with none, never raised it.

**Fix.** Nothing in a copy shows that it is the latest. So one rule has replaced those cases: unless most witnesses can say that nothing followed, the operator names the head. The refusal gives the head's time. A trial cluster's own folders are exempt, as before.

We first asked before the copies were checked, to save the operator that wait. But a named head also overrules an earlier fill and another folder's notice, so following the advice would have skipped those questions. It is now the last.

**Cost.** Every recovery without witnesses needs `--head`, and the question comes only after the copies have been checked.

**Beside it.** After `recover --stolen`, step 7 with later copies and no `--head` advised keeping what they add, which a thief may have written. It now says so, and offers the fill's head first.

**Tests.** `TestARecoveryWithoutWitnessesAsksBeforeItEndsALogAtAStaleCopy` has lost witnesses, emptied ones and none. It and `TestALaterCopyOfAStolenLogIsNotRecommended` failed before the fixes.
In `TestRecoverySeeds` the last stale copy may now pass for a replica's folder. The simulated operator names the head when asked.
If the waiver lifts the question, 3 of the seeds 0 to 29 fail. On real processes the revoked key came back unasked before the fix, and the command now refuses.
