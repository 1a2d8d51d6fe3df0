# One cut download ended a backup or a recovery

Found by a tester of 0.6.0, a model, as outside/05.

**How it showed.** With one download in 50 cut short, every command failed.

**Cause.** The library repeats a request only until it has the headers.

**Fix.** A download whose body fails is tried five times.

**Test.** `TestADownloadThatIsCutShortIsRepeated`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** None.
