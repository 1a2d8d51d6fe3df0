# A seed's last save met a late top

A fault of a test. **Found** by the whole CI, in seed 279 of `TestLateTopFaultSeeds`, after changes for speed had reshuffled the seeds.

**How it showed.** Once the faults have ended, a new phone must save a label. It was told that another device had saved version 7 first.

**Cause.** That version was in head 33, and the log was at 34. The phone's lookup was answered at 32, a second and a quarter after the save. A replica whose top is late may answer up to two heads back, and this test makes every top late.
So the conflict was right. The test waits until every replica has every head, to avoid just such a conflict, but that does not cover a late top. It takes a save in the load's last second.

**Fix.** The phone may meet one conflict if its lookup was one or two heads back, and must then save. Any other failure fails as before. A pause before the save would have been simpler, but would give a slow recovery more time.

**Second reading.** The first replacement forgave any conflict after such a lookup. The winner must now be a later version than the lookup showed, in the same log, and the oracle checks it like any answer.
