# While most servers are dead, a stand-in that cannot borrow holds lookups until the phone gives up

**Open.** **Found by** a tester, a model. It is a regression from 0.7.0, and is what is left of [an earlier bug](a-near-stand-in-that-could-not-borrow.md).

**How it shows.** Three of one region's five lookup servers are dead, and one survivor is cut from the voters. For 1 to 1.5 s, lookups for which it stands in
wait out their 750 ms, though the other survivor could answer. In five runs the edge missed 11, 33, 22, 43 and 60. An edge of 0.7.0 missed none in four, and 13 on saturated cores.
With only two of five dead, the edge misses up to three.

**Cause,** by reading. Only a trial's stand-ins are held to 50 ms. With over half the servers absent, `passedOver` leaves the absent holders out of its result,
so `nearStandIns` takes them for open and returns none. The stand-in is then reached through the second tier, with no bound. No hedge overtakes it while it answers for its own labels.
An edge with no region, and one that rests from trials, seem to have no bound either.

**No fix was tried,** since it was found just before the release.

**Test.** `TestALookupDoesNotWaitForASlowLoanWhileMostServersAreDead` is expected to fail. It needs an edge's least wait before a hedge, of 50 ms. With 10 ms, hedges hid nearly every miss.
