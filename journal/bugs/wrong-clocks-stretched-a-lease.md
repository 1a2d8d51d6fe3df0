# Wrong clocks stretched a lease

N6, class 1. **Narrowed, and still open for one kind of client.** Admitted in the manual, and listed by the model that collected the known bugs. Shown in the simulation, which can stop clocks. We have no way to do that to a real node.

**How it showed.** A server was frozen and cut off during a move, and thawed with neither clock knowing. It gave moved labels' old values for the rest of its lease. So did a cut-off server with sound clocks, when the leader's uptime ran fast.

**Cause.** Each side judged a lease by the clocks of its own machine.

**Fixes.**

1. The fence waits by the log's timestamps as well as by the leader's uptime. Those are the median of the sequencers' clocks.
2. A lookup carries the phone's time, and a lease that has ended by that time does not count for it. The server then asks the leader, or refuses.
3. A server drops a lease once the leader names a fence beyond it. Before, a thawed server kept it even after hearing that.

The recuts tester, a model, showed that the second change refused a phone that was three minutes fast throughout a loss of the leader, against the promise that reads go on (recuts/03, class 3). **That is open**, and
`TestAFastPhoneKeepsTheLeaseWhileTheLogHasNoLeader` is marked as expected to fail.

We tried setting the phone's time aside while most cells answered that the log had no leader, and undid it. The last-copy tester, a model, froze a server in that state, and it thawed still believing so and gave a moved value.
`TestAServerThatWasFrozenWhileTheLogHadNoLeaderHeedsThePhonesClock` shows that. Letting the belief expire cannot help, since the clocks that would end it are the ones that stood still. Only evidence gathered after the request arrived can tell
a fast phone from a slow server. A sound way might be to ask most voting cells for their sizes then, and answer at the greatest. That is a new path for reads, which we had no time to argue and have checked.

The time travels in the nonce, which lookups did not use. Servers of 0.4.0 refuse a new flag on a pipeline, and browsers a header that the server has not listed, while the nonce reaches every server and is ignored there.

**The argument.** Each change only ends a lease sooner, or holds the fence longer. A phone that lies about the time harms only its own request, and costs the leader a share of one batched question. The third change drops no sound
lease, since the fence never passes the ranks that such a lease covers.

**What is left.** The server must have lost time on both clocks and be cut off, and the phone must send no time, as clients of 0.4.0 do, or a time that is as far behind. Nothing can close that while lookups outlive the leader. To such a
server, every clock and message is the same as in the first moments after a lost leader, when it must answer. The alternative is to ask the leader at every lookup, which gives up the promise that reads go on.

The timestamps do not cover one case, which the disks tester, a model, pointed out. If a move is declared while no epoch ends, and the leader then changes, the new one dates the declaration by the last epoch. Only its uptime then
protects the leases granted in between.

**Tests.** `TestALeaderWhoseUptimeRunsFastShortensNoLease`, `TestAPhonesClockEndsTheLeaseOfAServerWhoseClocksStoodStill` and `TestALaterFenceEndsALeaseThatTheClocksStillAllow` each fail without their change. The first passed at first, since a
lease of six seconds ended before the copy and the tombstone were written. `TestAServerWhoseClocksStoodStillGivesAnOldClientNoMovedValue` is marked as expected to fail.

**Cost.** About 30 bytes in each request over HTTP, and 20 on a pipeline, by arithmetic. The server learns the phone's clock to the second. A phone whose clock is ahead by most of a lease, which in a move is five seconds, waits for a
question to the leader at each lookup, and is refused while there is none. The same goes for every phone at a server whose clock is that far behind. While most sequencers' clocks are set back, the fence stands. None of this was measured.
