# A hundred small machines

## The question

A run on a thousand machines costs 17 core-hours a minute, so we can afford one. `hundred.toml` gives a tenth of the load to a tenth of the machines, and so asks what one host cannot answer:

1. Does a server with one core and 4 GiB carry its share, once each packet passes through a real network stack and a tunnel?
2. How long do the build and the making of devices take on such machines?
3. Do the timed faults, the end after a tenth of the move and the merged report work?

## The first run: the lookup cells are full

That was 29de7341, for 20 core-hours, with five lookup cells of eight and 35 generators. It ran once, and the hosts took 15% of the servers' time.

| | Result |
| --- | --- |
| The build | 143 s: 23 to prove labels, 10 to build trees, and 110 for the log tree of 47 million entries |
| Devices and past heads | 27 s |
| The faults, the end at a tenth, the report | They worked. The leader's death stopped writes for 0.3 s. The final check of 114,122 labels found no violation. |
| Lookups | **4.9% missed, with a p50 of 37 ms and a p99 of 1,098.** A bare exchange of the same size had a p99 of 57 ms. |
| The old log's lookup cells | 28 busy cores for 19,000 lookups a second, or 1.4 ms each. Over half of that was the kernel and the tunnel. |
| Generators | 0.43 cores each for the process. They lagged by over 100 ms in 2,015 of their 11,000 seconds. |
| The old leader's machine | 0.3 busy before the move, and 0.4 in it |

We had planned on 1.1 ms a lookup. Three things followed from the run.

- **45% of the proofs fetched trails, with the cache a quarter full.** Each was a label's first lookup, and a server sent 2,000 packets a second for 490 lookups. So replicas now [fill their caches](filling-the-trails.md).
- **One range's holders made most of the misses in every cell.** One of its five machines lost 52% of its time to the host.
- **Even a quick generator lagged by 60 to 400 ms in about every other ten seconds.** Each made a sync every 17 s, so we put that down to checking 500 labels on one core. `--sync-shards` now gives those to generators that make no lookups.

## The second run: they carry a tenth of the move

That was a2299afe, for 18 core-hours, on other machines with the same spec but for 2.5 GiB in place of 2. It moved half of the labels at 8,000 a second, which is nearly the thousand's whole pace, to show the costs that do not shrink.
It had the filled caches, the shards for syncs, and changes to how edges spread popular labels, so no gain here is that of one change. Its hosts also took only about half as much.

| | First run | Second run |
| --- | --- | --- |
| The build; devices and caches | 143 s; 27 s | 100 s; 25 s |
| The old log's lookup cells, busy cores of 40 | 28, and full | 17 at rest, and 22 in the move |
| Proofs that fetched a trail, in one replica in the move | 45% | 10% |
| Lookups' p50 | 37 ms | 5 ms at rest, and 6 in the move |
| Their p99 for each ten seconds, in the first tenth of the move | Over 1,000 ms | 70 to 99 ms. A bare exchange had 43. |
| Lookups missed up to 17% moved | 5% | 366, all before the move. Their generators never sent 339 of those. |
| The old leader's death | | No lookup was missed, and writes stopped for 1.4 s. |
| Generators' seconds with a lag of over 100 ms | 2,015 | 215 |
| The old leader's machine in the move | 0.4 busy at 1,700 labels a second | 0.5 at 8,000 |

There was no violation, and the final check had 111,445 labels. **The p99 of 60 ms was missed even at this size.** Before the move it was 307 ms, mostly a few generators' own lag, which was worst in the first two minutes.

**Beyond a fifth of the labels, the new log's six replicas were full,** as they were sized for a tenth. The run missed 46,419 lookups in all. The loss of a twentieth came in that stretch, so its 3,334 misses say little.
A third of such a replica's process was the keeper's side of fetching trails ahead, at 8,600 a second, since a young log's trails go out of date so often. That part shrinks with more replicas.
