# One machine voted twice on the time

**Found by** the core's tester, a model, in the fourth part, on real processes with a false clock in one. Class 1.

**How it showed.** One of three sequencers was away, and the leader's wall clock and uptime gained together. A gain of 90 s took the fence past a lease of 60 s, and a cut-off replica gave a revoked key as current.
A gain of an hour dated the log an hour ahead, so phones refused it.

**Cause.** Between two wall clocks, the leader's uptime decided. The checks for a leap measured from that same uptime, and saw none. The simulation only ever moved one of a machine's two clocks.

**Fix.** `limitToOthers` comes last, and lowers the timestamp to what another node has reached. That is a peer's wall clock, or else that peer's confirmed time, or else the clocks of the voters and witnesses with no slack.
Up to half a second is given up without asking anyone.

**Argument.** The step only lowers a timestamp. If the leader is the one wrong machine, each of the three bounds comes from another, so no timestamp passes the true time.
If the leader is right, its own time was already not ahead. A lowered timestamp can then overstate a later wait, as the reviewer, a model, pointed out. But the fence also waits by the leader's uptime, which is right. With three or more clocks the median never passes every peer's, so nothing changes.
If the peer's wall clock was set back, its confirmed time follows its uptime, and seconds the leader. If it has confirmed none, the voters do.

**What is left.** A peer's reading is carried on by the leader's uptime for up to 2 s. So a smaller jump, between a heartbeat and the end of an epoch, can date that one epoch ahead by as much.
If half the voters and witnesses share the leader's machine, they share its clocks too. Voters and witnesses that cannot tell the time, as in a roll from an earlier release, set no bound.

**Still open: two wrong machines.** The next tester, a model, showed on real processes that one fast peer is enough to second such a leader, even among five. `TestTwoFastSequencersOfFiveDateNoHeadAhead` is its expected failure.
The bound should be the time that most sequencers have reached, and a leap should be measured from the last timestamp. The find came after our last moment for changing leases, so **we made no attempt.**

**Still open: a leader that catches up.** The same tester showed that the bound is only from above. If the leader's two clocks lose time, the timestamps follow, and their catching up counts as waiting. A cut-off replica then gives a moved value to a slow phone.
`TestALeaderWhoseClocksCatchUpStillWaitsOutALease` is its expected failure. The fence should also wait by a peer's clock. This find was as late, and **we made no attempt.**

**Tests.** `TestALeaderWhoseTwoClocksGainDatesNoHeadAhead` and `TestFastLeaderSeeds` pass, the second on 200 fresh seeds, and so do both modes of the tester's script. Both tests fail without the fix.

**A wrong guess.** Asking only the voters would have been simpler. But three machines with a sequencer and a voter each split just as their sequencers do, so one slow wall clock would then have stopped the log's time:
`TestOneMachinesSlowWallClockHoldsNoHeadBackWhileAnotherIsDown`.

**Cost.** Nothing while three sequencers are heard, or two agree. Otherwise one or two round trips for each epoch, or 2 s if a voter is dark and the others disagree.
If one of three such machines is down and another has started with a slow clock, nothing shows which of the two is right. The heads then follow the slow one, and seem old until it is set.
