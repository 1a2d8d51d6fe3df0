# A backup took its own write for another's

Found by a tester of 0.6.0, a model, as outside/09.

**How it showed.** After a lost reply, a lone run said that another was writing, and skipped its removals.

**Cause.** The repeat of a conditional write fails because the first succeeded.

**Fix.** Each object's metadata names its writer. Comparing contents is not enough, since two rivals write the same root.

**Test.** `TestASwapWhoseReplyIsLostSucceeds`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** One read after a refused write.
