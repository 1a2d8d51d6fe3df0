# The server sets the pace

## The problem

An edge left six round trips, or 6 ms, between its packets to a server, [whatever that server's load](packets-cost-as-much-as-searches.md). That was wrong at both ends.

- At full size, 32 edges each sent every server 160 packets a second, which cost about 17 cores in all (calculated). The floor of about 1.5 is for copying and encrypting the bytes.
- On one idle machine a lookup waited 1.4 times as long as in 0.6.1, to save nothing that was short.

## What we chose (710e66c0)

An edge cannot tell the two apart: it sees neither the other edges nor the server's idle time. So **the server advises a space,** from 0 to 10 ms, by how busy its process is and how many steady callers each core has.
The advice is the call number of a heartbeat, which leaves with the answers and which 0.7.0 ignores. A server that gives none is paced as before.

An edge by itself now waits two round trips, and not at all unless two calls in five come within a space of the one before. An answer that has waited for the fence may wait a little over the space for the next packet's.

`BenchmarkPipelinePackets` has 32 transports and one server about 2 ms away. One search in eight waits for 3 ms. The server is told how busy it is. Packets are the kernel's segments in both directions.
The first two rows are three alternate runs each, and the rest single runs, on five cores of a shared machine.

| Searches a second, for each edge | Server | Packets a search | Of those, bare acknowledgements | p50, ms | p99, ms |
| ---: | --- | ---: | ---: | ---: | ---: |
| 400 | Before | 0.84 | 0.025 | 5.8 to 6.0 | 15.2 to 15.7 |
| | 60% busy | **0.52** | 0.013 | 8.3 to 8.5 | 22.3 to 22.5 |
| | 25% | 0.79 | 0.023 | 6.1 | 16.4 |
| | 5% | 1.56 | 0.10 | 3.4 | 11.7 |
| 130 | Before | 1.68 | 0.05 | 4.9 | 15.2 |
| | 60% | 1.33 | 0.04 | 7.6 | 23.1 |
| | 25% | 1.64 | 0.05 | 5.3 | 15.8 |
| | 5% | 2.16 | 0.19 | 3.2 | 7.5 |
| 50 | Before | 2.21 | 0.24 | 2.9 | 12.0 |
| | 60% | 2.14 | 0.24 | 3.1 | 17.8 |
| | 5% | 2.31 | 0.30 | 2.9 | 7.1 |

**So a busy server has 38% fewer packets, and its lookups wait 2.5 ms more at the median and 7 at the p99.** At 60 µs a packet, that is a quarter of a core for each old lookup server at full size (calculated).
In the full-size profiles their processes were 51% busy, and the new log's 17% early in the move.

On real processes, eight edges sent 4,000 lookups a second to one lookup server of one core, alternately with the parent commit. Loopback is so quick that the old rule hardly spaced at all, so this shows the most that the change can gain and cost.

| | Before | After |
| --- | --- | --- |
| Segments, in thousands | 123, 123, 124, 123 | 53, 54, 57, 49 |
| The server's cores | 0.34, 0.41, 0.39, 0.41 | 0.33, 0.33, 0.30, 0.35 |
| The edges' µs a lookup | 104, 122, 126 | 96, 93, 76 |
| p50 and p99, ms, in the last pair | 1.1 and 6.0 | 7.1 and 18.7 |

## The wait on one machine

`drill move --scale 0.0005 --lookups 800 --move-rate 1200`, alternately. These are medians in ms. The first figure for 0.7.0 is of main just before this change.

| | 0.6.1 | 0.7.0 | Now | With no spacing at all |
| --- | --- | --- | --- | --- |
| Before the move | 1.6, 1.5, 1.7 | 1.9, 2.0, 1.8 | 1.5, 1.6, 1.7 | 1.5 |
| In it | 2.0, 2.0, 2.0 | 3.6, 4.0, 4.3 | 2.9, 3.3, 3.7 | 2.9 |

**We had blamed spacing for the whole regression, and it was all of it only outside a move.** In a move it was about a third. The rest is probably the fence's rounds, which every unmoved label needs in so short a move.
With the other changes up to f4464e55, which include the rounds, one pair in the move gave 2.4 against 3.9 for 0.7.0.

## What lost

**Edges that use fewer servers** (189bb78e). This was a model on the real shares, and not a running build: ten servers, 32 edges and the old space.
An edge cannot be told its number today, so only the rows that are drawn at random could have been built as they are.

| Each edge | Packets a second at a server | The busiest server, against the mean | With one lost |
| --- | ---: | ---: | ---: |
| Asks a label's first holder, as today | 5,140 | 1.02 | 1.17 |
| Shuns two servers, at random | 4,440 | 1.13 | 1.23 |
| The same, by its number | 4,440 | 1.06 | 1.19 |
| Shuns four, at random | 4,290 | 1.17 | 1.27 |
| Ranks all ten, at random | 4,260 | 1.19 | 1.28 |
| Keeps to one of two sides, at random | 2,660 | 1.19 | 1.30 |
| The same, by its number | 2,660 | 1.07 | 1.25 |

Shunning cannot save much. Every two servers share some partition, so an edge can wholly leave only one, and a thin stream takes nearly as many packets as a thick one.
Sides save a little more than the longer space, and add no wait. But the busiest server's extra 7 to 11% is more than its packets save. Each server would also cache all its labels and not half, and every share would move in an upgrade.

| At 400 searches a second | Packets a search | p50, ms | p99, ms | |
| --- | ---: | ---: | ---: | --- |
| At most 9 ms | 0.58 | 7.6 | 20.5 | |
| **10 ms** | 0.52 | 8.4 | 22.3 | Chosen |
| 12 ms | 0.44 | 9.5 | 26.3 | 1% of a server for 4 ms, of a p99 that already misses its target |
| 12 ms, and an answer that has waited leaves by itself | 0.63 | 8.9 | 18.1 | A sixth of those packets are bare acknowledgements. |

A reader that answers for 2 ms before it wakes workers, in place of 1, changed neither packets nor time in three pairs of runs.

**We expected more from the packets that carry nothing.** Bare acknowledgements are 3% at this rate. In the full-size profile, Go's scheduler has 3.6% of an old server's process, and writing to sockets with its encryption 6.5%.
We found no single cost there to remove.

## Advice and the choice of a holder

An edge prefers the holder that answers sooner, and the space is a part of that wait. We feared that load would swing between servers with different advice.
In a variant of package `peer`'s model, with ten unequal servers at 15 to 80% of their capacity, 4 to 6% of searches went to second holders either way.

A server that had lost its advice did draw more: 87% of its capacity in the worst quarter of a second, against 70%, with the same p99. So the advice now outlasts a pause. A restarted server still needs about a second to learn it.
While new edges meet servers of both releases, those of 0.7.0 look about 2 ms quicker, and will draw load until their queues make that up (calculated).

`drill failover`, with four edges and three lookup servers of one core, killed, cut off and paused those at 2,500 lookups a second, and missed none. Edges and servers of 0.7.0 each ran under load with the new ones, and missed none.
