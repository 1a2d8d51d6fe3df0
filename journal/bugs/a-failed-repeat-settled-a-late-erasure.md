# An erasure that failed in the next log settles a late trail

guards/02, class 3, **open**. Found on real processes by the tester of the guards, a model, three minutes after the last change of behaviour was due.

**How it shows.** A revived value has moved on, so the operator is told to erase its label again. The next log is down, and `erase` exits with 3. `erasures` and `migrate start` then exit with 0, while that log serves the value.

**Cause.** `TrailIndex.Preceding` takes an erasure for a repeat if the filled log took it, and asks nothing of the logs after that one.

**The likely fix,** not tried: count an incomplete repeat only if no later log failed in it.

**Test.** `TestALateTrailIsNotSettledByAnErasureThatMissedTheNextLog`, which is expected to fail.
