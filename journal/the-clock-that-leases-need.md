# The clock that leases need

## The problem

A server that is frozen with both its clocks, and thaws cut off, gives a moved label's old value to a phone whose clock is as far behind. [An earlier entry](bugs/wrong-clocks-stretched-a-lease.md) left that open. We tried again to close it,
on the condition that one silent server must not hold up a move.

## Why three things cannot all be had

They are: a server answers some lookup without a word from another node after it arrived; a move passes a silent server; and no clock is trusted.

Take a run in which a server answers a lookup alone. Make a second run that is the same until just before the request arrives, and freeze the server there. The move passes it, and the label gets its tombstone. Thaw the server, and deliver the same bytes
from a phone whose clock reads the same. Neither the server nor the phone can tell the runs apart, so the old value is given and accepted. Every fix must therefore give up one of the three.

## What we tried

**Never answer alone.** We built this, by taking the lease's own case out of `lease.Decide`. Every lookup then waits for a shared question to the leader or most cells. That closes the gap, unless the voters change during the freeze.
We ran `keyferry-fleet drill steady --scale 0.001 --lookups 1000 --monitors 0 --calm 10s` with each build in turn. It had two cores of a crowded machine, so only the contrast means anything.

| Three runs | With leases | Always asking |
| --- | --- | --- |
| Lookup p50, ms | 3.1, 1.8, 3.2 | 26.4, 14.3, 13.6 |
| Lookup p99, ms | 65, 45, 84 | 193, 121, 82 |
| Answered with no call | 99.9% to 100% | 0.2% |

Much of that delay is the 10 ms between questions, and could be tuned. A round trip to another region cannot. And a server that is cut off refuses every lookup at once, where today it serves for its lease, so a partition
becomes an outage. Three tests of the simulation that expect such a server to answer failed, `TestCutOffReplicaNeverServesAMovedValue` among them. We rejected it.

The rest we only argued.

| Option | Why not |
| --- | --- |
| The fence waits for every server to acknowledge it. | One silent server stops the move. Removing that server, if it is only frozen, opens the same gap. |
| The fence also waits out `max_ahead`, since a phone that is slower refuses every live head. | Such a phone still accepts the frozen head. And five minutes' worth of labels would have no lease, which is a quarter of a move of 21 minutes. |
| The phone's time must be near the server's on both sides. | It narrows the gap to phones that are slow by about the freeze, and closes nothing. Every slow phone pays a question. |
| A server asks once it has had no head for two periods. | It still answers for two periods after the thaw, and one that is cut off loses its lease. |
| The phone also asks the new log. | The frozen head need not name a successor, and an outage of the new log would refuse labels that have not moved. |

## The decision

The manual states the assumption, and what a deployment must do about it. One sound clock of the three is enough.

`TestAnyOneOfThreeClocksEndsALeaseBeforeTheFirstTombstone` tests the edge, at a replica and a lookup server. Two clocks stand still, the move passes the silent server, and the third clock reads only the time of the first head with a tombstone.
The server must refuse. Taking any one clock out of the rule fails exactly that clock's cases. `TestDecide` has the last instant of a lease by each clock.

## Counted as a bug

In the round of correctness this is K42, and `TestAThawedServerGivesNoMovedValueWhenEveryClockIsBehind` is its expected failure. We looked again for a fix that keeps leases, and built none, since the argument above rules each out.

- **Ask only while a move is declared.** The server can be frozen before the declaration. It then thaws knowing of no move.
- **Have the phone send its own head.** It does. A phone that has slept since before the freeze holds no later one.
- **Have the phone ask two servers.** That is "never answer alone" at the phone, and two machines on one host freeze together.

The argument covers fast sequencers too. Let their clocks run fast instead of stopping the server's and the phone's: no node can tell those two runs apart. A wider margin than 1.5% only moves the edge.
