# A quarter of the story

## The question for separate machines

[On 127 cores](the-story-on-127-cores.md) the move stopped and the wave crawled. With that run's causes mended, and a quarter more lookup cores for each lookup, does the story end by itself, through faults?
One machine has under half of the processors that even a quarter of the load needs, and no tunnels or separate disks.

The whole run would cost about 400 core-hours, and we had 122 left. So we ran `deploy/fleet/quarter.toml`.
It has 10 million accounts, 50,000 lookups a second, all 47.3 million heads, 43 server cores and eight generators. Its voters and lookup servers are a quarter of a cluster of 157 cores.

**It flatters such a cluster.** A head waits for three ranges and not ten. A lookup server applies a quarter of the epochs' leaves with half the cores, and all its files nearly fit its memory.
The network was quicker too. And the daily devices had missed 0.7 versions each, where the customer's rate implies 6.5.

## The run

**The story ended by itself, but it was not clean.** It was `drill wave --calm 60s --seed 36451`, once, on aab3c8cd. All 500,000 sleepers closed, all 10.1 million labels were checked, and there was no violation in 87 million lookups.
That commit still [signed padding in runs](padding-in-runs.md), which we removed afterwards. A bare exchange had a p50 of 2 ms and a p99 of 26.

| Period | Seconds | Lookup p50, p99, ms | Update p99, s | Missed | Busy cores |
| --- | ---: | ---: | ---: | --- | ---: |
| Before the move | 60 | 5.0, 14 | 1.6 | None | 17.6 |
| The move, outside faults | 1,237 | 6.1, 28 | 2.9 | 3 updates | 29.8 |
| The old leader is killed | 20 | 5.5, 34 | 3.3 | None | |
| Both voters of a machine are killed | 45 | 5.6, 24 | 3.1 | 3 updates | |
| A lookup server is killed, at about 60% moved. It took 5 s to start. | 15 | 7.9, 36 | 3.0 | None | |
| Another is held to one of its four cores | 45 | 7.0, 30 | 2.9 | None | |
| The wave | 316 | 7.8, 459 | 1.9 | **72,741 lookups**, and a sync | 24.9 |

The move took 22.7 minutes. Every call of `Monitor` finished, with a p99 of 1.4 s, and 319 reads reached a voter.

## What is left

**The seal costs five seconds of refusals.** Every missed lookup fell in the wave's first five seconds, when up to two in five were refused. No sleeper closed in the first 15 s, and the last had the final head after 17.
We have no profile of those seconds. Our guess is that half a million proofs to the final head, which are short work, arrive just as the edges must fetch the seal's proof. That is the first thing to measure.

**The wave is bound by processors.** About 1,900 sleepers closed each second, at 2.4 ms and 109 kB each, and the last after 315 s. For each core of the lookup servers that is four and a half times the last run's pace.
We cannot say how much of that is owed to [cheaper tops](a-wave-on-servers-that-gather.md), to [the floor for bulk work](a-floor-for-bulk-work.md), or to the spare cores and cache.
One machine was 80% busy, though its process had only 2.2 of the four cores, and it read 10 MB/s. Batches took over a quarter of that process's time, and peers' calls a tenth. Two minutes would need ten cores for sleepers, and they had about four.

**The voters probably set the move's pace.** Their machines were 80% busy, and the busiest 88%. Each range took 2,500 labels a second, where the last run's took 1,760 on the old store and 700 on the new.
So [their slowness](voters-short-of-cache.md) did not return, with a sixth less data on each.

The run cost 80 core-hours.
