# Rolling upgrades

0.2.0 and 0.3.0 each changed the calls between nodes, and each needed every node stopped. That is an outage and a cold
start too. The old side of an upgrade is already shipped when the new one is written, so whatever tolerance the next
release needs had to go into this one.

## What to tolerate

| Option | Verdict |
| --- | --- |
| Tagged fields, as in Protocol Buffers | Not built. Any field could be added anywhere, but some ninety formats would be rewritten, and many of them are also on disk. |
| Agree on a version for each connection, and pass it to every codec | Not built. It can be added later under a new protocol name, since TLS already picks from a list. This release needs to do nothing for it. |
| **Pass over trailing bytes, and make an unknown call recognisable** | Chosen. It is a few lines, and adds no byte to any call. |

Only the outermost message of a call is read leniently. Raft commands and files stay strict, since a sequencer that skipped
part of a command would go on to sign another head.

We first thought that an unknown call needed nothing, as it was already refused as `unavailable`. Writing the fallback showed
otherwise. A call that ran and failed has the same code, so a caller that fell back on it could do a write twice.
`Method.Unknown` tells them apart, by words that are now fixed. A new code would have been neater, but the refusal also comes from
a node that is still starting, and every caller already treats `unavailable` rightly.

## Testing against a release that does not exist

Two builds of one tree prove nothing about formats. So the test compiles a second program with an overlay that makes every
permitted change to every call. With strict parsing put back, the roll sticks at a node that never becomes ready.

## What the test found

The formats held at the first try, and the test failed anyway: one lookup in 132,600 was refused. We had taken a restart
of the leader to be harmless to lookups, because replicas hold leases. During a move, though, a lease leaves out the labels near the
fence, and each lookup of those asks the leader. A stopping leader drained for 0.3 to 0.6 s, refusing calls, and
only then was another elected, in up to 0.7 s more. A phone waits 0.75 s.

The leader now transfers the lead before it drains. These runs were side by side, on a machine that was busy with other work:

| | Runs | With a refused lookup | 99th percentile of updates, in each run |
| --- | ---: | ---: | --- |
| An election | 5 | 2 | 1.09, 1.14, 0.85, 1.69, 1.24 s |
| A transfer | 5 | 0 | 0.49, 0.36, 0.53, 0.57, 0.39 s |

The refusal is too rare for so few runs to prove it gone. The updates show the gap closing. A leader that crashes still costs an
election, and such a lookup may then be refused, as P5 allows.

The first version chose the follower with the longest log among those heard from in the last 0.3 s. Its own test showed
that this could pick one that had just died. Ties now go to the follower that was heard from last. The runs above were made before that change.
