# A void copy took a confirmed revision with it

Found by a tester of 0.6.0, a model, as leads/06.

**How it showed.** After a cancelled fill, a mover adopted the fill's copies, which then took revisions. The next recovery dropped those, and late rows became current.

**Cause.** Any label whose only version an overruled fill wrote was void.

**Fix.** A label that got its tombstone after that fill's head is not void.

**Test.** `TestARevisionOfALabelThatMovedOntoACancelledFillsCopyIsKept`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** The names of those labels are held in memory.
