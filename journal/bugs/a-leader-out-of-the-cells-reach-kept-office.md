# A leader that the cells could not reach kept its office

Case record/05, class 2, found by the tester who recorded clients' requests, a model. A firewall rule between the replicas and the leader alone stopped the log for as long as it stood.

Raft asks only whether the other sequencers hear the leader. Votes, leases and writes go to the leader alone, and followers sent their callers back to it.

Each sequencer now notes which replicas have lately brought it a vote or asked for a lease. It is *in touch* if those that also answer its own calls make a majority of cells for every partition.
A leader that has waited 3 s for votes or for clearance, and is not in touch, asks its followers, and hands over to one that is. If none is, it stays, so lost cells cause no elections.
A sequencer of 0.4.0 lacks the call, and is never chosen.

At first a follower counted only its own callers. A tester of outages, a model, showed that this missed a leader that only some replicas could not reach (outages/03, class 2), since the rest had no reason to call a follower. The leader now names those
that it does hear, and a follower counts them if they answer it. An heir that proves no better hands on in its turn. `TestALeaderThatLacksOneCellOfTwoHandsOver` shows it.

We weighed having followers pass calls on to the leader. That needs no election, but replicas would then settle on a follower for good, and the leader has calls of its own to make at a cold start.

The hand-over is Raft's own transfer, as at a restart, so it changes nothing about who may sign or grant a lease.

`TestALeaderThatTheCellsCannotReachHandsOver` and `TestALeaderStaysWhileNoOtherWouldDoBetter` show it. The simulation had no such fault, and now cuts a node off from every role but its own.
A vote or a lease costs one more store into a map, which we did not measure.
