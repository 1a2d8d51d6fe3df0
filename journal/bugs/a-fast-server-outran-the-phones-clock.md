# A server whose clock was fast outran the phone's

Find tally/01, class 1, by the tester of the promises, a model, on real processes with clocks of their own. It is what [the fix of N6](wrong-clocks-stretched-a-lease.md) had left.

**How it showed.** A replica's wall clock was two minutes fast. It was frozen while a label moved and its key was replaced. When it thawed, it gave the old key to a phone whose clock was right.

**Cause.** The phone's time was compared with the lease's end by the server's wall clock. So the phone was no third clock: it helped only if the server's had been right when it asked.

**Fix.** The phone's time must also be within one lease of the timestamp of the head that the server held when it asked. If it is not, the lookup is seconded by the leader or the cells, as one with no time is.

**The argument.** That head was signed before the lease was granted, so its timestamp is no later than that of the last epoch then. The fence passes the leased ranks only in an epoch that is dated a whole lease after that one. So a phone that is not behind
the log's timestamps reads a later time than the bound, whatever the server's clocks say. The old bound stays too, for a log whose timestamps are ahead. The change only takes trust away, and what it doubts goes the way that uses no clock.

We thought of having the leader date the lease. The head needs no new field, works under a leader of 0.4.0, and has the median of the sequencers' clocks.

A reviewer, a model that did not write the fix, found that the argument holds.

**Where the promise ends.** A frozen server still gives a moved value to a phone that is behind both the log's time and its own. That includes a right phone, if the server and most sequencers were all fast. Then no clock was right when the lease began, so nothing dates it.

**Tests.** `TestAPhonesClockEndsTheLeaseOfAFrozenServerThatWasFast` fails without the fix. `TestFrozenSeeds` now makes some servers fast before it freezes them, and three of its first twelve seeds fail without the fix. With it, 100 fresh seeds from 7200000 passed. The tester's script passes, cut off and not.

**Cost.** By the phone's clock a lease ends sooner by the age of that head, a second or two. With the default leases and period that leaves a margin of two seconds in a move. Lookups take a shared round trip to the leader, about 10 ms, while the
server's head is most of a lease old: when no head is signed, most sequencers' clocks are that slow, or `move_lease` is under about four periods. We did not measure that again.
