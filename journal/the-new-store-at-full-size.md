# The new store at full size

## The question for separate machines

The lookup servers' files have never been built at full size. One machine cannot do it: a server loads from a whole cell of replicas, which takes 146 GB, and we have 70.
All our sizes are extrapolated from scale 0.004, and the whole story costs 400 core-hours. So we first borrow machines for about half an hour, with no sleepers and only the start of a move:

1. Does the build finish, how long does it take, and what does each machine then hold?
2. Can a lookup server answer its share of 200,000 lookups a second with about 3.5 GB of page cache?
3. Can one core hold a voter of both logs, and three cores the sequencers and movers? A layout of 128 cores needs both.

The cluster has thirteen lookup servers, the fewest that should fit today, 30 machines of voters and three of sequencers, which is 143 cores. It has 24 generators of 8 cores.

## What it showed

It ran 3846fb9b for 17 minutes, and cost 95 core-hours. **It answered only the first question, because the lookup servers deleted their own files as the load began.**

| | |
| --- | --- |
| Proving labels, building trees, hashing the log's entries | 61, 93 and 143 s |
| Filling the lookup servers from the generators' copy | 260 s, of which 75 were for the log tree, with seven cores idle |
| Opening 200 million leaves after the build; after a restart under load | 0.7 s; 2.4 s |
| A lookup server's disk | 19.1 GB: pages and fronts 6.0, earlier versions 5.5, tiles 4.2, the log tree 2.3, tables 1.1 |
| Its mirror, and the memory left | 13.7 GB, and 19 |
| A voter of the old log | 13.8 GB |

Within 35 s of the first request, twelve of the thirteen found that "an earlier version's record does not fit the tree". Nothing was wrong with any record.
`Label.leafOf` looked in a shared cache of versions, missed, and called `Step`, which looked again. If another request had cached that version in between, `Step` returned it without filling in the
reader's own copy. The reader then searched the tree for a key of zeros. It needs two processors on one label within a microsecond, which the busiest accounts' devices give at full size.
The race detector cannot see it, since each access is atomic, and the simulator runs one task at a time. A drill at scale 0.01 with twelve times the monitoring did not show it either. Four goroutines on one version do, in a second.

The second fault was the cure. A failure that named no partition condemned them all, so each server deleted 33 GB and began to load from voters of one core, under the whole load.
After four minutes each had about a third, and nine lookups in ten were being refused. Heads stayed under 2 s old, so the voters were protected. A wrong record now condemns only its label's partition.

We also learnt that the tunnels and the host's own agent took 1.4 of a busy lookup server's 8 cores, and a quarter of a voter's one.
