# A silent archive held every refused call

**Found** by a tester, a model: phone/08. With the log and the archive both silent, each lookup took 23 s.

**Cause.** After each refusal the call waited for the whole time-out of the archive.

**Fix.** The fetch runs on a task of its own, and calls wait only for its first two seconds. A later call takes its result. `Monitor` still waits, as does a call that the log has told of its retirement.

**Test:** `TestASilentArchiveHoldsUpOneLookupBriefly`, which fails on 0.6.0, and `TestASlowArchiveGetsThroughToALaterLookup`.

**Cost.** If the archive takes over two seconds, the first call after a retirement is refused.

**This fix is undone, and the bug is open.** A review showed that with a slow archive, a program that makes one lookup never got past a retired log, which is worse.
