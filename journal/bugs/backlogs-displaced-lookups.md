# Backlogs displaced lookups, and a lost server's lookups looked like a flood

**Found** by a model that ran release 0.7.0 on 27 machines, and explained by a model that reviewed the design.

**How it showed.** After a power cut 69,000 devices waited to monitor. While they drained, a quarter of all lookups were refused. The loss of one server in seven cost up to 14% of the lookups.

**Cause.** Every class with a backlog got its least weight on top of its usual part. Lookups from other servers had no usual part, and waited for 500 ms where their callers wait for 400.
So the caller met silence, took a busy server for dead, and asked the voters too.

**Fix.** [Classes have a fixed order](../classes-get-a-fixed-order.md), and all that can wait shares 9.5%. Peers' lookups have a fixed weight, and wait for 300 ms.

**Cost.** While lookups fill a server, syncs, monitoring and the move together get 9.5% of it, where they got up to a third.

**Tests.** `TestBacklogsDisplaceNoLookupOnANearlyFullServer`, `TestALostServersLookupsAreAnsweredOrRefusedInTime`, `TestALostServersLookupsAreNotTakenForAFlood` and `TestNoWorkBeginsForACallerThatHasGone`. Each fails without the fix.
