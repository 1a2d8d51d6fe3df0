# A move beside a slow machine

## The problem

Movers slowed a move to a crawl for any one server that was strained or two heads behind. Syncs of 1.5 s on one cell of three took a move from 1,788 labels a second to 270.
At full size the move ended at a quarter of its limit with nothing full, held again and again for a single server. Among dozens of machines one is always slow.

## Two causes

The guard now slows the move only if most lookup servers are slow, or some partition has no majority of voters without a slow one. We also weighed slowing it when every holder
of some label is slow. With two holders of each label, any two slow lookup servers would then have been enough.

We took the guard to be the whole cause, and a test showed a second. Movers chose a cell by its precomputations in progress, which a slow disk does not lengthen. So a third of the copies went to the
lagging cell, which confirms a write only once it has the head, and each pass waited for its slowest piece. Movers now pass over a cell that the guard's survey shows to lag.

In the simulation, 300 labels move at 15 a second, and the feed reaches one cell 1.5 s late. That move is too small for the crawl to bind, so this isolates the second change.

| Slow cell | Choosing by load alone | Passing over a cell that lags |
| --- | --- | --- |
| None | 29.2 s, with 8 labels frozen on average | 29.2 s, 8 |
| Of the old log | 29.2 s, 7 | 29.0 s, 7 |
| Of the new log | 52.1 s, 82 | 29.2 s, 7 |

A cell that is only strained keeps its work. Strain comes and goes within seconds, and changing cells throws away the VRF proofs that were computed ahead.

## The price

A slow cell now falls behind for as long as the move lasts, so meanwhile the newest entries have two copies and not three. If another cell then fails, heads wait until the slow one has caught up.
