# Wrong clocks stretched a lease

N6, class 1. Admitted in the manual, and listed by the model that collected the known bugs. Shown in the simulation, which can stop clocks. We have no way to do that to a real node.

**How it showed.** A server was frozen and cut off during a move, and thawed with neither clock knowing. It gave moved labels' old values for the rest of its lease. So did a cut-off server with sound clocks, when the leader's uptime ran fast.

**Cause.** Each side judged a lease by the clocks of its own machine.

**Fixes.**

1. The fence waits by the log's timestamps as well as by the leader's uptime. Those are the median of the sequencers' clocks.
2. A lookup carries the phone's time, and a lease that has ended by that time does not count for it. The server then asks the leader, or refuses.
3. A server drops a lease once the leader names a fence beyond it. Before, a thawed server kept it even after hearing that.

4. A lease counts by itself only if the phone's time seconds it. If the phone sends none, or one by which the lease has ended, the server asks for the fence after the request has arrived. It asks the leader, and after 25 ms most voting cells.

The first three left a client of 0.4.0 unprotected. And the recuts tester, a model, showed that the second refused a phone that was three minutes fast throughout a loss of the leader (recuts/03, class 3). The fourth mends both.

**What failed.** We first set the phone's time aside while most cells answered that the log had no leader, and undid it. The last-copy tester, a model, froze a server in that state, and it thawed still believing so and gave a moved value.
`TestAServerThatWasFrozenWhileTheLogHadNoLeaderHeedsThePhonesClock` shows that. Letting the belief expire cannot help, since the clocks that would end it are the ones that stood still. We also argued that nothing could protect an old client while
lookups outlive the leader. That was wrong: a lost leader and a server that is cut off look alike only until it asks the cells.

The time travels in the nonce, which lookups did not use. Servers of 0.4.0 refuse a new flag on a pipeline, and browsers a header that the server has not listed, while the nonce reaches every server and is ignored there.

**The argument.** The first three changes only end a lease sooner, or hold the fence longer. The third drops no sound lease, since the fence never passes the ranks that such a lease covers. The phone's time is in whole seconds, so it counts as a second later.
A phone that lies about it harms only its own request, and costs a share of one batched question.

The fourth uses no clock. Suppose that a head with a tombstone of rank r was signed before the request arrived.

1. The sequencers admitted that tombstone under the fence of the epoch before, so the head before has a fence above r.
2. For every partition, most voting cells voted for the tombstone's epoch. A replica applies an epoch only after the head before it, and reports that head's marks before it votes.
3. The poll starts after the request arrives, and needs most voting cells' holders of one partition. So one of them is among those voters.
4. A replica counts only once it has earned its vote back, and then holds all that it voted for. The fence never goes back. So that one names a fence above r, and the lease is not seconded.

Step 3 assumes that the server's layout names the cells that voted. Only the leader knows that for certain. So the poll only seconds a lease that the server's own clocks still allow, and is wrong only if those have both stood still and the voters have changed too.

**Where the promise ends.** A value that has moved is still given if three clocks on two machines are all behind: both of a server's, which is also cut off, and the phone's. To that server, its state and the request are exactly those of a lookup just before it
was frozen. So any rule that answers some lookup without first asking another node answers that one. Asking for every lookup would close it, and would leave leases no purpose. A phone's own clock is among the things that it is said to trust, as it must for `max_behind`, so we stop there.

The timestamps do not cover one case, which the disks tester, a model, pointed out. If a move is declared while no epoch ends, and the leader then changes, the new one dates the declaration by the last epoch. Only its uptime then
protects the leases granted in between.

**Tests.** `TestALeaderWhoseUptimeRunsFastShortensNoLease`, `TestAPhonesClockEndsTheLeaseOfAServerWhoseClocksStoodStill` and `TestALaterFenceEndsALeaseThatTheClocksStillAllow` each failed without their change. The first passed at first, since a
lease of six seconds ended before the copy and the tombstone were written. `TestAServerWhoseClocksStoodStillGivesAnOldClientNoMovedValue` and `TestAFastPhoneKeepsTheLeaseWhileTheLogHasNoLeader` fail without the fourth.
`TestOnlyMostCellsWithAVoteCanSecondALease` fails if the poll takes one cell, counts a replica with no vote, or ignores the fence. `TestAnOldClientKeepsTheLeaseWhileTheLeaderOrMostCellsAnswer` guards the other side.
`TestFrozenSeeds` teaches the simulation the fault, and two of its first four seeds fail if a lookup with no time counts as leased.

**Cost.** About 30 bytes in each request over HTTP, and 20 on a pipeline, by arithmetic. The server learns the phone's clock to the second. While most sequencers' clocks are set back, the fence stands.

Each lookup by a client of 0.4.0 waits for a shared round trip to the leader, or for some tens of milliseconds more and one to the cells while there is none. So does one by a phone that is ahead by most of a lease, or at a server that is as far behind.
A server that reaches neither refuses those lookups, where it answered until its lease ended. The first version cost more than that, and [has its own entry](seconding-a-lease-refused-old-phones.md).

We measured `keyferry-fleet drill steady --scale 0.005 --lookups 10000 --monitors 0 --calm 15s` with a generator that sends no time, on 32 cores that ran nothing else. These are medians of three runs, with ranges. Phones of this release do not take that path.

| | 94e73df | With the fourth change |
| --- | --- | --- |
| Lookup p50, ms | 1.1 (1.0–1.3) | 12.0 (11.9–12.4) |
| Lookup p99, ms | 3.7 (3.5–5.0) | 21.2 (21.2–22.3) |
| The three sequencers' processor time, s | 3.0 (2.7–3.4) | 10.2 (10.0–11.0) |
| The three lookup servers', s | 32.4 (31.2–36.4) | 17.5 (17.2–19.1) |

We suppose that the lookup servers gain because they now answer in bunches. Our first version asked the leader again as soon as it had answered, and at twice that load the sequencers took five times their processor time. A server now asks
at most every 10 ms, which `TestOldClientsCostTheLeaderAHundredCallsASecondFromEachServer` holds it to.

Cases recuts/03 and record/91 pass. So did 400 fresh seeds each of the moves, restores, lookup servers and frozen servers, from 910000, before the questions were paced, and 500 each of all but the restores, from 920000, after.
`drill failover --scale 0.001 --probe` with phones that send no time had no violation, and missed no lookup while a leader was killed, paused, cut off or wiped. Its 47 misses came while a server was struck, to which `--probe` ties some phones.
