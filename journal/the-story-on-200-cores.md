# The story on 200 cores

## Choosing a layout

[Run 5](where-the-time-goes.md#874ae8a1-on-268-cores) kept 115 of 268 cores busy. Disks and memory set the number of most machines, and not processors. A machine has at most 8 cores, 4 GiB for each, and volumes of 25.65 GB and 8 GiB.

| Role | What sets it | Was | Now |
| --- | --- | ---: | ---: |
| Old lookup servers | Each of N ends with 255/N GB of its share, and 2.3 GB of log tree, which can go to the second volume. Eleven then need 27.4 GB of memory. | 14 × 8 | 11 × 8 |
| Voters | Each of N in a cell ends with at most 2.3 + 177/N GB for both logs. Seven need the second volume. | 30 × 2 | 21 × 2 |
| New lookup servers | The wave, in which they were 80% busy | 9 × 8 | 9 × 7 |
| Sequencers and movers | They used 6 of their 24 cores, and under 3 in the wave. They now share the new lookup servers' machines, which are least busy early in a move. | 6 × 4 | 6 × 1 more |

That is 199 cores. These lost on paper:

| Option | Why |
| --- | --- |
| Ten old lookup servers | Their shares outgrow the first volume. A lookup server would need a third folder that holds values, and a replica's second one has had several bugs of class 1. |
| Eleven of 7 cores | They would have 6% of their memory to spare. Shared servers failed with none, and these held with 20%. |
| Shared lookup servers | Each applies both logs' leaves, and sixteen ran out of memory. |
| Sequencers on machines of their own | That leaves 56 cores for the new log's lookup servers, on which the wave should take 135 s. |
| Voters beside the new lookup servers | They would be idle just when the wave needs cores. But too few of those machines' disks can hold a cell. |

## The question for a first, short run

We can afford one whole story. A disk that fills at 90% moved would waste it, and all of the sizes above are extrapolated. So a run of today's code, with no sleepers, goes to about half of the move:

1. Do the files and mirrors grow as calculated, and what will be left at the end?
2. Do seven voters to a cell keep the pace of 20 minutes? Today's code was slow on [voters of one core](faults-at-a-quarter-of-the-size.md).
3. Do sequencers sign on time beside a lookup server?
4. Where does each role's time go at this size, before any change for speed?

A smaller cluster cannot answer the first or the last, since a mirror holds the whole log.

## The short run: the layout holds

It was `drill move --calm 40s --seed 61100127 --monitor-turn 1m` on 5f6741e8. We stopped it at 25% moved, after 17 minutes and 137 core-hours. The rehearsal before it had found that [a linked log tree no longer opened](bugs/a-held-folder-refused-a-linked-log-tree.md).

The move held the default pace of 40,000 labels a second, so neither the new order of classes nor the forewarning slows it while voters have time to spare. There was no violation in 68 million lookups.
Outside generators' stalls it missed no lookup and no update, and the p99 was 62 ms. With them it missed 1.4%: two generators lost 25 to 45% of their time to their hosts, and lagged by a second throughout.

| At 23% moved | Busy cores | Computing, sending, disk, stolen, idle | Free on the first volume, and its fall until the end | Memory available |
| --- | ---: | --- | --- | ---: |
| Old lookup servers | 51.6 of 88 | 40, 19, 1, 11, 29% | 4.5 GB, and 2.6 | 15.6 GB |
| New lookup servers, sequencers and movers | 27.0 of 69 | 22, 17, 1, 7, 53% | 22 GB, and 7 | 26.5 GB |
| Voters | 28.5 of 42 | 43, 25, 1, 2, 29% | 4.9 GB, and under 1 | 3.8 GB |

Heads' age had a p99 of 1.6 s. The voters are the tightest: their hosts were kind, and their major faults had risen from 2,500 a second to 6,500 as their heaps displaced their caches.

## The question for the whole story

The changes for speed took only about 5% off the voters, whose hosts had been kind in the short run, while the new lookup servers' machines were half idle.
So `200.toml` has eight voters to a cell, and eight new lookup servers of 8 cores, where 0171acb8 had seven and nine. (The earlier file of that name, with shared lookup servers, is now `shared.toml`.)

1. Is the story clean on those 200 cores, through the four faults and a lookup server's pause of 40 s, with the move within 20 minutes?
2. Does the wave close within 120 s on 19 lookup servers, if no generator repeats another's step? Eleven old ones have less cache for history than fourteen had.
3. What did the changes gain on real machines? The first quarter of the move can be set beside the short run.
