# Updates beside a slow voter

## The problem

Searches are hedged, but an update went to one replica and waited there for up to 8 s. The phone asked again only after 2.5 s.
In the third run at full size, nearly all of the 126 missed updates ended with "this replica has reached size N, not N", which is a replica's refusal at that limit.

There were three waits, and each has its own fix. The figures are the slowest of 10 or 20 simulated updates, at a period of a second.

| The update waits for | Fix | Before | After |
| --- | --- | --- | --- |
| Its replica, which has stalled | The server that passed it on asks a second cell after a period and 0.4 s. | 3.27 s | 2.40 s |
| The old log's word that its label has left, from a replica that has stalled | That call is timed and hedged, as a search is. | 2.31 s | 1.00 s |
| Its frozen label, behind all the others that are frozen | The replica asks a mover to take that label out of turn. | As long as the piece is stuck | 2.02 s |

On real processes, `drill starved` starves one voter of each log for 12 s. With the first two fixes, the updates' p99 in the old log's period fell from 3.05 to 1.82 s, against 1.6 to 1.9 s with no fault.
With all three it was 1.97 s, and 1.82 s for the new log's voter, where 6a3b3bcd had 3.51 s. That is one run of each, on a machine whose other load varied.

## Frozen labels

The misses of that run came when the move's pace had fallen from 32,000 labels a second to a few thousand, and the voters that we sampled were under 2.1 s behind.
The fence keeps five seconds of the *earlier* pace frozen, which at the later pace takes far longer than a phone's 15 s. That this caused the misses is an inference: no log names an update's label.

A slower fence would not mend the kind, since one stuck piece or a dead mover does the same. So the wait no longer depends on the backlog. A mover takes the label as a piece of one rank.
Its writes are lone ones, which go with users' updates and not with the bulk. A mover takes at most 256 at once. If the call fails, the label moves in its turn, as it does under a mover of 0.6.1.

## The argument

- **A hedged update** is the repeat that phones and balancers already make. Its openings follow from its nonce, so both replicas propose the same write. The leader admits one, and each replica reports the outcome from a signed head. An update with no nonce is never hedged.
- **A label out of turn** takes the same steps and checks as any piece, and pieces may already overlap. The mover starts only just after the leader has told it that the fence is past that rank, and the replica that it reads from checks that again. It reports no sweep for it.
  The label's usual piece may have read it too. That piece's copy then finds version 0 equal, even after a later update, and its tombstone finds one there.

## A wrong guess

We first had the lookup server demand its own head of the replica, so that a late one would refuse before it wrote (747c7ae4). The test passed without that too.
A phone searches before each update, so the update already names a recent head. We removed it.

## What is left

A sync still waits for each holder of its labels, for 600 ms before it turns to another. A hedge of one holder's part would have to be split among several others, which `Scatter` does not do. Monitoring waits 2 s likewise.
