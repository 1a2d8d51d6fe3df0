# A distant lookup cell refused lookups while one replica was dead

**Found** in the simulation, and listed among the known issues of 0.7.0.

**How it showed.** With 330 ms to every other cell and back, 109 of 400 lookups were refused.

**Cause.** A search waits for the call that is under way to a keeper, and then for its own. That takes up to 660 ms, and the longest limit was 600.

**Fix.** A slow keeper's limit grows by 2.25 times its quickest call so far. We chose the quickest, so that load cannot lengthen the limit. That left 3 refusals, in the second before the first answer.
So a keeper in another region, or in another kind of cell, is taken to be far away until it has answered once.

**Cost.** A replica's first searches at such a keeper wait up to 1.6 s if it is silent.

**Test.** `TestADistantLookupCellRefusesNoLookupWhileOneReplicaIsDead`.
