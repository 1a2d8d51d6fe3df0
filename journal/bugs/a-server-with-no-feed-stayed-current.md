# A server that had leases but no feed went on giving a replaced key

Case storage/11, the find core/01, and the lead about a follower cell with no feed: class 1. Found by the storage tester and the core tester, both models.

**How it showed.** One replica's disk hung, or a follower lost its route to the cells but not to the sequencers. It stayed ready, and gave new phones a revoked key until `max_behind`, an hour later.

**Cause.** Freshness rested on the lease, which promises only that no label has moved. Such a server renewed it without trouble, and ignored the size that each renewal named.

**Fix.** A server remembers those sizes, and each falls due one lease after it asked. It calls no value current at a head below the size that is due, and is not ready while it is below that. The test is on the head
of the answer and not on the server's own, because a stale server may name the head for a batch that healthy ones answer. A tombstone is still given, since it is true at any later head. A lookup server passes a few such
searches to the replicas, as it already did when it was late.

**The argument.** This only adds refusals. When the whole log stalls its size stands still, so nothing new falls due and reads go on. In a move a lease lasts six seconds, and a busy cluster can lag by that much, so a
size falls due no sooner than ten periods or ten seconds. An answer can thus be stale by that time, plus the sixth of a lease between renewals.

The recuts tester, a model, then showed that a server which had been paused or cut off owed nothing, and got a whole new lease to catch up in (recuts/02, class 3). The first size that it hears after such an absence is now due at once,
and the lookup that asked waits for it. `TestAServerThatReturnsFromALongAbsenceOwesTheLogsSizeAtOnce` shows that.

The last-copy tester, a model, showed that an absence just under a lease still earned a whole new one (lastcopy/02, class 3). One rule now covers both: a size falls due no later than if its renewal had come on time. The log
reached that size after the renewal before, so staleness stays within a lease and one gap between renewals, however long the absence. A server that renews on time loses nothing but the round trip. The gap counts as at least a second,
or the size would be too near the one before to be remembered. `TestAnAbsenceOfUnderALeaseCountsTowardsTheTimeToCatchUp` fails without it.

That rule made a fault of its own (class 3), which a tester, a model, suspected and we then showed in the simulation. At a move's start a lookup could fetch a short lease, while the server still slept through a sixth of the long one. Its next renewal then counted as
late, so a size fell due at once, and a lag of one head put it out of service. A shorter lease now wakes the task that renews. That only makes renewals sooner, so the bound stands. `TestAShorterLeaseLeavesAServerItsTimeToCatchUp` fails without it.

The tester of the promises, a model, showed that all this went by the uptime, which a frozen machine loses (tally/04, class 3). It thawed, had the leader second its lease, and gave a key that had been replaced four leases before.
The log's size now serves as a clock too. Whenever the leader or the voters name one, all heads but those of the last lease and gap are due at once. A server that renews on time owed those anyway. Padding makes heads faster, so the rule stops once every label is frozen, when
no value can change. While most sequencers' clocks are set back, heads may come twice as fast, and a server then has half the time. We chose the size over the timestamps since a leader of 0.4.0 sends it, and since it stands still in an outage.
`TestAServerThatThawsFromALongFreezeOwesTheLogsSizeAtOnce` fails without it, in all four cases. A reviewer, a model that did not write this rule, found that it holds.

Another lead was that a restarted server gets a whole new lease to reach its first size. It cannot happen. After every start or rebuild a server serves only once it has reached a size that the leader named under a second before, and that renewal sets the
next size's limit like any other. `TestARestartedServerGetsNoTimeToReachItsFirstSize` passed with no change, for a voter, a follower and a lookup server.

Our first idea was to count a lease only once its size had been reached. But with no lease a server asks the leader, and that path accepted any head for a label that is not frozen.

**Tests.** `TestAServerWithLeasesButNoFeedStopsGivingAReplacedKey`, for a voter, a follower and a lookup server, fails on the old code. `TestReadsGoOnWhileNoHeadIsSigned` guards the other side.

`TestOnlyAFrozenLabelWaitsForTheLatestHead` had required this very bug: it expected answers from a replica that had been without heads for five leases and more. It now asks for all its labels at once, seven seconds after the last head, and
requires the same of each.

**Cost.** One more reading of the uptime for each lookup. Not measured.
