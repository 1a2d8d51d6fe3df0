# How fast the fence moves

This is the first rule. [A move in twenty minutes](faster-move.md) replaced its measure of the movers' pace,
and its wait after an election.

## The problem

The fence must move 40 million labels in 20 minutes and keep to the operator's rate. It must also
stay only seconds ahead of the sweep, because a label between the two is frozen. The sequencers do
not know how fast the movers are, and hear of their progress about three epochs late.

A fixed gap cannot do both. The 120,000 labels that a full-size move needs in flight would freeze a
small cluster's labels for half a minute.

## Bounding the gap by time

The fence may lead the sweep by what was swept in the last F seconds, plus 2,048 labels. By Little's
law a label then stays frozen for about F seconds when movers are the limit. It covers that gap over
S seconds, so that passes stay even.

These figures are from the model of movers in `pace_test.go`, with 40 million labels, and not from a
real move. Each is the length of the move and the longest time that a label was frozen.

| F, S | Limit 40,000/s, 3 s passes | Limit 40,000/s, 4 s passes | No limit, movers manage 40,000/s |
| --- | --- | --- | --- |
| 5, 3 (74a9583) | 1,027 s; 3 s | 1,055 s; 4 s | 1,039 s; 6.0 s |
| 5, 4 (fb7e0e9) | 1,049 s; 3 s | 1,059 s; 4 s | 1,050 s; 5.7 s |
| 5, 5 | 1,245 s; 3 s | 1,294 s; 4 s | 1,345 s; 3.3 s |
| 4, 3 | 1,035 s; 3 s | 1,159 s; 4 s | 1,509 s; 3.8 s |
| 4, 4 | 1,177 s; 3 s | 1,216 s; 4 s | 1,260 s; 3.0 s |
| 5, 4, with the opening below | 1,010 s; 3 s | 1,045 s; 4 s | 1,013 s; 5.6 s |

We expected F = 5 to hold the freeze to 5 s. With S = 3 the fence oscillated, at up to 94,000 labels
in one second. With S = F, or F close to the length of a pass, the pace can grow only by the 2,048,
and the move misses its 20 minutes.

An update that meets a frozen label then needs about one more second in the new log. So the 6 s
target holds when the rate limit is within what the movers manage, and is narrowly missed when it is not.

## The opening

The rule above starts at 512 labels a second. On real processes, moving 100,000 labels took 28 s.
Now a fence that has been at rest starts at 4,096 a second and gains a quarter each second, until a
pass first takes more than three. The same move took 17 s on a busy machine, the wait for a 3 s lease
included. The risk is a cluster whose movers manage far less than 4,096 a second: its first passes
freeze labels for longer, once. A lower rate limit avoids that.

## Leases

`Announced` runs ahead of the fence by one lease and two periods at the plan's rate: 0.8% of the
labels at 40,000 a second. The fence passes only what this leader saw announced a lease and a
sixty-fourth ago. A new leader starts that clock afresh, which stops the fence for one lease and needs
no trust in another machine's clock.

Lease lengths come from the layout, which can change while the log runs. If a leader waited only for
the present length, shortening it would break leases already granted. So the longest ever asked for is
replicated, a leader grants no more than that, and the fence waits for that.
