# Lookups with a short deadline never got past a retired log

Class 2. The tester of handsets, a model, read it in the code. It has now been shown on a running cluster.

**How it showed.** The old log is retired and switched off. A new install gave each lookup 200 ms, and forty in a row failed. It would have gone on until its first `Monitor`, or any other call with more time.

**Cause.** The client looks for an archive after a second of silence, or when its patience ends. Each lookup began that second anew, and its context ended it first.

**Fix.** The silence of lookups that their context cuts short adds up, for each log, until any round with that log ends otherwise. The same install now gets its answer at the sixth lookup.

We first did that for lookups alone, and the tester of owners, a model, showed the same fault in `Sync`, `Own` and `Update` (owners/06, class 3). Every call but `Monitor` now counts: `TestOtherCallsThatAreEachCutShortGetPastARetiredLogToo`.
An owner that gives a serving log up early in this way is left with an unverified history, as after any other silence.

**Argument.** It changes only when a lookup starts to look for the archive. The log is still asked first, and is given up only for an archive that proves its seal, as before. A dishonest log could always be silent for a second.
An honest one is given up early only while it both has an archive and still serves, and a second's worth of lookups in a row were cut before it answered. The next `Monitor` then asks it again.

**What we did not build.** A probe that goes on in the background would store a verdict that may be stale when it is used, or write to the state after the call has returned.

**Tests.** `TestLookupsThatAreEachCutShortGetPastARetiredLog`, for an address that is silent, closed or another's, and `TestLookupsThatAreCutShortNowAndThenGiveUpNoLogThatAnswers`.

**Cost.** While a log is down, such lookups ask the archive for its index, as patient ones do. One lookup must still have time to read that twice. The sum is not stored, so it does not help a process that makes one lookup.
