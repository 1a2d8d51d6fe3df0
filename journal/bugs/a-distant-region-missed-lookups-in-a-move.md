# A distant region missed lookups in a move

K28, class 2. [The regions drill](../distance.md#the-drill) showed it at 250 ms, as 3% of a region's lookups with no fault.

**Cause.** We had blamed the two round trips of a lease. But those take 500 ms, and in the simulation a quarter of the lookups took 700 to 750, against a patience of 750.
The leader has a head start of 467 ms, after which the server asks its stand-ins. It then waited a whole round trip for them, although the leader answered 33 ms later.

**Fix.**

- The wait for the stand-ins ends when the leader answers. Those lookups now take 500 ms, or 600 from an outpost that is 350 ms away.
- That left misses in 3 of 10 seeds at an outpost. A lookup there may also wait for the leader's latest head, or take two steps in a row. So a server whose leases take over 400 ms refuses a lone lookup as `leaderless` after 700 ms, and phones then ask again.
  Our first form limited only the wait for the head, and still missed one lookup in those seeds.

**Why P3 holds.** `lease.Decide` is unchanged. The first part uses the answer that the server already used when the stand-ins failed: the leader's, to a question sent after the lookup arrived.
Stand-ins that are cut short give no index. The second part only ends waits, each of which then gives a refusal, and replaces that refusal with another.

**Test.** `TestADistantRegionMissesNoLookupInAMove` fails all of its four seeds without the fix, and passes seeds 0 to 47.

**Cost.** Two more tasks for a lookup that waits long. The second part is only more patience: such a lookup, about one in 200 at an outpost, is answered after more than a second.
