# A flood of updates went before lookups

The eighth disagreement of [the promises](../promises.md), class 3, listed by the model that collected them. The manual of 0.4.0 said that an overloaded server serves lookups first. The scheduler let updates in first.
We had settled that by changing the manual, which kept the weaker promise.

**How it showed.** On a simulated core, updates from many tokens came at twice its capacity, and lookups at 60% of it. Every update was served, and 298 of 1,200 lookups were refused.

**Cause.** Updates shared the first class with heads and with what peers pass on, and a class may take three quarters of each round.

**Fix.** A phone's update has a class of its own at the gate, just behind lookups, with the same 2 s of patience. A flood of lookups leaves it three sixteenths of a round, where it usually needs under a fiftieth. So both promises hold: lookups go first, and updates go on.
Once it is let in, an update is treated as before. One that a lookup server has passed to a replica is still in the first class there, since it has had its turn.

**What failed.** On one core a round has ten places. A flood from peers took eight and one of lookups the other two, so updates stood still. We gave updates a place in every round. A tester, a model, then showed that a flood of lookups with 1,000 updates a second left one core as few as 1 handshake of 81 (office/02, class 3, in no release). We had listed that as a cost. Every class now has a place in each round, which `TestFloodsOfLookupsAndUpdatesShutOutNoOtherClass` shows.

**Tests.** `TestLookupsGoBeforeAFloodOfUpdates` fails without the fix, and `TestUpdatesGoOnBesideAFloodOfLookups` without the place in every round. `TestAFloodLeavesUpdatesAndOtherTokensTheirTurn` now takes an update's class from the code, with the same limits.

**Cost.** Beside a flood of lookups, updates get about a fifth of a server where they could have three quarters. The metrics have the new class `update`. Nothing was measured at size.

A reviewer, a model that did not write the place in every round, found that it holds, and named a cost that we had left out. A round that is already spent still lets in one handshake, of 400 µs, and one request of each other class, of 50 µs.
So while phones flood all four of their classes, a round on one core is 950 µs by those figures and not 500, and lookups have 400 of that. On eight cores it is 4.2 ms and not 4. That is arithmetic, and was not measured.
