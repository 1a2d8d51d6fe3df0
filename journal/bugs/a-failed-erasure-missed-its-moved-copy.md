# A failed erasure missed its moved copy

Found by seed 200 of the first `TestBackupSeeds`, the only failure in 400 seeds. A reviewer, a model, had once seen the same refusal on real processes, and could not repeat it.

**How it showed.** An erasure began at 13 s, the label moved at 23 s, the old log took the erasure at 25 s, and the new log timed out. `recover --erasure all` then said that the trail has no such erasure. With an earlier copy of the old log it asked nothing, so the value would have been served.

**Cause.** In a log that had not taken it, an erasure covered only what was added before the command began.

**Fix.** If the log before has taken it, it covers what was added before that log's time, and before the command ended.

**Why it is safe.** No mover copies a value once its log has erased it, so that time bounds the copies. Both bounds were read while the command ran, so a value that was saved after it is covered only if both clocks ran ahead, as before. The erasure failed in this log, so the recovery asks before it destroys anything.

**Test.** `TestAFailedErasureCoversTheCopyThatAMoveMadeWhileItRan`, which fails without the fix.

**Cost.** An operator who applies such an erasure also destroys a value that the owner saved while it ran, as its success would have.

**What is left.** A command that is killed records no log's time, so it still covers only what came before its start. By reading, the recovery then refuses, unless its copy of the old log is from before the erasure. Nothing was confirmed in either case.
