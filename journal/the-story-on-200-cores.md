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

## The whole story: clean, with a slow wave

    deploy/fleet/run.sh --faults story deploy/fleet/200.toml $I data results wave --calm 60s --seed 83100422 --patience 5m

Every node and generator ran fe30ddbe, unpatched, and nobody touched it but to read counters and take profiles. It ended by itself after 48 minutes and 366 core-hours.
**It was clean outside the generators' stalls, and moved every label in 19.6 minutes. The wave took 151.5 s, and so missed its 120.** [The manual](../docs/performance.md#the-full-size) has it beside each target, and [another entry](where-the-time-goes.md#fe30ddbe-on-200-cores) where the time went.

| | Run 5, on 268 cores | This run, on 200 |
| --- | ---: | ---: |
| Lookups missed outside stalls and faults | 0 of 211 million | 2 of 230 million |
| Lookups missed in all; those that were sent | 115,979; 4,919 | 263,572; 2,161 |
| Generators' stalled seconds | 457 | 1,257 |
| Lookups' median, and p99 without stalls and with them, ms | 8.0; 61; 103 | 12.8; 78; 311 |
| The bare exchange's median and p99, ms | 2.9; 40 | 4.1; 46 |
| Update p99, s | 2.1 | 2.7 |
| Busy cores in the move | 115 | 100 |
| The move, s | 1,054 | 1,178 |
| The wave, s; its steps that were done twice | 85.9; not recorded | 151.5; none of 4 million |
| Servers' time for a sleeper, ms | 2.9 | 3.6 |

None of the five faults cost a lookup or an update outside a stalled second. The paused server was ready 7.5 s after it woke. The dead one's period overlapped one generator's stall of a minute.
The stalls were far more than in run 5, on generators that were as busy. Several took turns to lag, so we take the cause to be their hosts.

**There was a sixth fault, which we had not planned.** One voter's disk all but stopped early in the move, and that voter was not ready for about three minutes. The other cells carried its range.
The planned loss of a machine came later and in the same cell. So this run does not show [a lagging voter beside a dead peer](../docs/known-issues.md), which can still stop a log.

### What the changes gained on real machines

These are the same point of the move, 23%, on other machines. The layouts differ only in the last two rows.

| Busy cores | The short run | This run |
| --- | ---: | ---: |
| Eleven old lookup servers | 51.6 | 47.6 |
| New lookup servers, with sequencers and movers | 27.0, on nine | 25.1, on eight |
| Voters | 28.5, on 21 | 26.9, on 24 |

So the changes together gave about 7 cores, and fewer servers the other 8 since run 5. That is one pair, on hosts that differ by more. [Each change by itself](timing-the-gains-of-0.8.0.md) was timed on one machine.
They cost waits: the median rose from 9.3 to 12 ms, much as [the longer space between packets](the-server-sets-the-pace.md) had foretold.

[The two new touches](asking-the-kernel-less.md#misses-one-after-another) gained nothing that these profiles show. Taking holds fell from 2.6% of a proof to 1.4%, but the loop that prepares for it took 3 to 5%.
Reading the tree was 59 to 62% of a proof before, and 59 to 65% after.
So we removed them after the run, and fe30ddbe still has them. Side by side, on four cores each, `BenchmarkFullSize/old` with 256 shards then took these µs:

| | With them | Without |
| --- | --- | --- |
| A phone's search | 43.6, 42.7, 40.9 | 42.8, 42.2, 40.4 |
| An edge's | 34.5, 36.6, 35.3 | 33.2, 34.2, 32.6 |

### Why the move slowed

It held the default pace until about 73%, but for a slow first minute and the voters' fault, and then fell to 30,000 labels a second.
The voters' major faults had risen from 5,800 a second to 18,000, and their kernel's share from 21% to 31%. Each machine read 35 MB/s, with 3.4 GB for its cache. Four of the 24 had at most 12% idle, and one of those waited for its disk for 40% of the time.
With seven to a cell, as we had first planned, the move would very likely have missed its 20 minutes.

### Why the wave was slow

It settled at 15,500 sleepers a second, where 120 s needs 20,000.

| In 100 s of it | Idle | Waiting for the disk | Read |
| --- | --- | --- | --- |
| Eight old lookup servers | 17 to 24% | 2 to 3% | 37 to 63 MB/s |
| The other three | 8 to 12% | **32 to 38%** | 22 to 42 MB/s |
| The new lookup servers | 17 to 20% | None | 1 MB/s |

An old server has 12 GB for its cache, and 22 GB of its share's files. So it reads from its disk throughout, where fourteen did so only at first. Three had slow disks, and a closing gathers paths from many servers.
We infer that those three set the pace, and did not trace single closings.

**Quicker disks alone would not have been enough.** The new log's servers spent about 1.1 ms on a sleeper, beside 29 cores for the usual load. [A full one is still 14% idle,](what-held-the-wave.md#a-full-server-is-still-12-to-15-idle) which gives 18,700 a second, or about 125 s.
They were now evenly loaded, as the fix for stale waits had meant.

**Our wrong guess** was that the new log's servers were the only risk to the wave, since the old ones have few lookups left by then. The short run had no wave, so it could not tell us.

### The plan

`keyferry plan` had asked for 278 cores. Its figures for a lookup now come from this run. They include the time that the hosts withheld, since a machine did not have that to spare.

| A lookup | Cores | µs |
| --- | --- | ---: |
| Before the move | 34.9 busy and 10.6 withheld, less 0.7 for following the log | 225 |
| On the old log's servers, at the move's busiest | 48 and 8.8, less 9.5 | 235 |
| On the new log's, at its end | 36.6 and about 4.5, less 6.9, and 5 for sequencers and movers | 150 |

It now gives 48 cores of voters, ten old lookup servers and seven new ones, and 214 cores in all. This is still a fit, and no prediction.
