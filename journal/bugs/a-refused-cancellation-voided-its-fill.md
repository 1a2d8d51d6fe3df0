# A refused cancellation voided its fill

Found by the tools' tester, a model, on real processes.

**How it showed.** After a fill with `--lost new`, `recover --cancel` exited with 3. The old log could never be reopened, and the signed notice could no longer be recorded.

**Cause.** The command wrote its final verdict before it knew whether the logs could be reopened.

**Fix.** It first asks every log's witnesses, and refuses if it needs the word of a silent log that the fill gave up. A failure after the verdict says that the recovery is cancelled.

**Why it is safe.** The new checks only refuse earlier. The order of verdict and reopening is as it was.

**Test.** `TestACancellationThatCannotFinishLeavesTheFillAlone` and `TestACancellationThatNoWitnessHearsLeavesTheFillAlone` fail without the fix. The tester's script passes.

**Cost.** One more round of calls.

**What is left.** A recovery that read two dead logs is still cancelled in two steps, since the later log must run before it can speak. If it will not start, the way on is a further log.
