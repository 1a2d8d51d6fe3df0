# A hedge used up a lookup's one repeat

**Found by** seed 137 of `TestSlowLookupServerSeeds`, one of 300, after an edge's hedges were given their final waits. No release had it.

**How it showed.** Both holders of a label fell behind at once. Of 10,469 searches, 28 were refused as `behind`, within 312 ms, though five other servers could have stood in.

**Cause.** An edge repeats a refused lookup once. A lookup and its hedge were waiting at the two holders, both refused, and the second refusal counted as that of the repeat.

**Fix.** A call is the repeat only if it began after a refusal. This also merged two branches that did the same.

**Cost.** Such a lookup makes three calls, of which the budget for retries pays for two.

**Test.** `TestALookupIsRepeatedThoughItsHedgeWasRefusedToo`, and that seed.
