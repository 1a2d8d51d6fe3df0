# A recovery applied an erasure that had been given up

**Class 1.** A lead of the tester of backups, a model. We showed it in simulated time.

**How it showed.** `erase` fails or is killed before the log takes it. The operator sees that it was the wrong file, and does not repeat it. The log serves those values for any length of time, and then a recovery erases them without a word.

**Cause.** Every entry of the trail counted alike, since a copy may be older than an erasure that partly took effect.

**Fix.** An entry that is not complete, and that a log did not take, no longer covers a value in a copy whose last head is later than that attempt. Otherwise it is applied as before, and the dry run lists it.

**Argument.** Only a complete erasure is promised, and a repeat has an entry of its own, which is untouched. Whatever the attempt did erase is gone from such a copy anyway. So a wrong clock can only change the fate of an erasure that was reported as failed.

**Test.** `TestAnErasureThatFailedIsAppliedUnlessTheLogWentOnWithoutIt`.

**Cost.** None to speak of.
