# Lookup servers: the whole tree on each, or cells of three

## The problem

Release 0.2.0 needed 384 cores for 200,000 lookups a second during a move, with a p99 of 105 ms. The goal is 128 and 25.
No machine holds a copy of 120 GB, so every lookup gathered its proof from a cell of eight, and
[the profiles](full-size-again.md) were mostly packets. The same machines also ran the move's VRF, merges and monitoring.

A lookup reads only the present: the leaves, the upper hashes of a few entries, and one record. So we split reading from
keeping. Replicas vote and keep history on disk, and lookup servers hold the present in memory. Both prove through one read path.

## Two designs, both built

| | The whole tree on each (4f7c76a) | Cells of three (3b2bd5b, removed in 95c6818) |
| --- | --- | --- |
| Holds | Every leaf, and a third of the records | A third of the leaves and of the records |
| Applies | Every leaf of every epoch | A third |
| A routed lookup calls | Nobody | Two peers, in batches |

We ran both at a4dc53a on the same nine machines of 8 cores, with 40 million accounts, in the middle of the move.

| | The whole tree | Cells of three |
| --- | ---: | ---: |
| Answered, of 200,000 a second | All but 1,690 of 72.5 million | 29,900 |
| Answered, of 100,000 a second | | 27,600 |
| p50 and p99 | 3.3 and 14.5 ms | p99 over 3.5 s |
| Lookups that called nobody | 99.1% | 27% |
| Cores in use on each old machine | 5 | 6.2 |
| Memory held | 24.6 to 28.3 GB | 14 GiB |

The comparison is unkind to cells. We did not tune them, their heap was near its limit, and they were measured only past the point of collapse.
But they used more processor time for a seventh of the answers, and what they save, memory, was not what we were short of once the
[present fitted](present-in-memory.md). We did not build a cache that is filled on demand: with uniform keys, a third of lookups would miss it.

## What the winner made needless

Packing replies by what a connection had carried, which also [leaked](reply-lengths.md). Cells stay, for the voters' history.

## Wrong guesses

- We took applying every leaf on every machine for the winner's weak point. At about 10 µs a leaf it is under half a core.
- We expected lookups to stay the bottleneck. They did not: see [the voters](voters-at-full-size.md).
- We expected the new log's servers to be cheap, since its tree is a sixth of the size. But they end up with all the lookups and there are only three.
  A young log's frontier entries also differ in most nodes, so few paths share any work. Three dedicated machines carried 90% of the labels in one trial, and on that
  we gave the last run four, three of them shared with the sequencers. They were overloaded from 78% on, worst as the log neared 1,024 entries, where its frontier is longest.
  Under overload they answered fewer lookups than they had just before it. After a seal, three and four machines were both too few.
- Memory sets the count of the old log's servers, and processors that of the new log's. Late in a move the old ones are half idle while the new ones are the limit,
  and nothing lets one kind lend cores to the other. One process that serves both logs would need more memory than any of these machines has.
