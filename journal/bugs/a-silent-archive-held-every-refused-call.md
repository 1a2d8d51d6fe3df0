# A silent archive held every refused call

**Found** by a tester, a model: phone/08. With the log and the archive both silent, each lookup took 23 s.

**Cause.** After each refusal the call waited for the whole time-out of the archive, and nothing remembered the silence.

**The first fix failed.** The fetch ran on a task of its own, calls waited only for its first two seconds, and a later call took its result. A reviewer, a model, showed that the fetch died with the process.
So with a slow archive, a program that makes one lookup never got past a retired log. That was worse, and we undid it.

**Why no limit alone can do.** Until it answers, a slow archive is a silent one. So a first call either waits for both or for neither.

**Fix.** The fetch again outlasts the call. The call that starts it now waits in full if giving up could strand the program:

- it has a deadline, so the app has chosen its own bound;
- the device has no storage; or
- the stored state says that the last call gave up. A program with one call is then refused in its first run, and gets through in its second.

Once a fetch has timed out, no call of that process waits in full until the archive has answered. `Monitor` always waits, as does a call that the log has told of its retirement.

**Test:** `TestASilentArchiveHoldsUpOneLookupBriefly`, which was an expected failure and is unchanged, and `TestASilentArchiveHoldsUpOnlyTheFirstCallWithADeadline`.

**A test was wrong.** `TestASlowArchiveGetsThroughToTheFirstLookup` had the same kind of phone wait 10 s where that test allows 3 s, with nothing to tell the two by. `TestASlowArchiveStrandsNoProgram` replaces it, and has four kinds of program.
No client can pass both of the first two, since their worlds are alike for ten seconds. The one that stays is 0.6.0's promise that a silent archive holds a call for a few seconds.
The replaced test also bounded how long the app goes without an answer, so `TestNoLookupIsRefusedForLongerThanASlowArchiveTakes` now does that, for the same phone and archive.

**Cost.** If the archive takes over two seconds, a stored device's first call after a retirement is refused, unless it has a deadline. While both stay silent, the first call of each later process still takes 20 s.
