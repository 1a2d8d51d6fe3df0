# A full log said that it had not saved an update, and then saved it

Class 1, in no release before 0.5.0. The tester of the promises, a model, argued it, and we then showed it in the simulation.

**How it showed.** An update was let in just before the head that filled the log, and the log then stalled. After 24 s a second copy of the request got `too-large`, which tells a phone that nothing was saved. When the votes came, the first copy was saved.

**Cause.** The refusal waited for writes in flight by the clock, and nothing bounds a stall. That wait was itself the mending of a first version, which did not wait at all.

**Fix.** The wait counts heads. A replica notes the first size at which it finds the log full, and refuses as `unavailable` until 16 heads later. It also no longer submits a value again at a full head.

**The argument.** The count of versions never falls, so every head from the noted size F on is full. A value is submitted only with a check at a head that has room, which is at most F - 1. The sequencers admit a write only into one of the 17 epochs that follow its
check. So the head of size F + 16 holds every value that the log will ever take, and a request that it does not show will never be saved. No clock takes part, and a restart only makes F later.

That needs every replica to keep the rule. One of 0.4.0 refuses nothing, but it exits before a log gets this full.

**Test.** `TestAFullLogDoesNotDisownAnUpdateThatAStallHasHeldUp` fails without the fix.

**Cost.** The plain refusal comes after 16 periods where it came after 24 s, and not at all while the log stalls. Not measured.
