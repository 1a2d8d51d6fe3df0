# The story on 127 cores

## The question for separate machines

Do eleven lookup servers, 30 voters of one core and three machines of sequencers take the customer's whole load through the move, the seal and the wave? If not, what gives way first?
One machine cannot tell us: it has neither the disk for the files, nor tunnels, nor a fifth of the processors. [The short run](the-new-store-at-full-size.md) showed only that the build fits.

The cluster is `deploy/fleet/128.toml`, with 28 generators of 8 cores.

## The run

**They do not. The move all but stopped at 64%, and we ended the run.** It was `drill wave --calm 60s --seed 70419`, on a59923ee with the fix below. The voters still had their old store.
There was no violation in 388 million lookups and 5.9 million updates, and all 40.5 million labels were then checked.

The first try failed while it made its devices. Those monitor at past heads, so the mirror took each for a phone in arrears, and refused some for five minutes with two thirds of its processors idle.
That cost 70 core-hours. We mended it, and went on from the built files with a copy of `run.sh` that skips the build. The script should be able to do that by itself.

Each wait is that of the period's median second, over all generators. A bare exchange afterwards had a p50 of 3.8 ms and a p99 of 39, with the move still running.

| Seconds | Period | Lookup p50, p99, ms | Generators' lag p99, ms | Update p99, s | Calls missed | Labels moved a second |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 0–60 | Before the move | 7.7, 38 | 4.8 | 1.7 | 0 | |
| 60–265 | The move climbs to 26,000 a second | 10, 44 | 4.5 | 3.2 | 53 | 18,800 |
| 265–299 | The new log's leader stalls, by no fault of ours | 8.8, 78 | 3.9 | 15 | 5,550 | 5,700 |
| 299–315 | The old leader is killed | 8.7, 38 | 3.9 | 2.8 | 0 | 14,700 |
| 361–425 | Both voters of one machine are killed | 9.5, 45 | 5.1 | 3.3 | 0 | 17,200 |
| 425–930 | 16 to 38% moved | 11, 48 | 6.1 | 3.2 | 1 | 17,800 |
| 930–958 | A lookup server is killed. It took 18 s to start. | 16, 108 | 11 | 3.3 | 82 | 13,000 |
| 1,010–1,055 | Another is held to three of its eight cores | 14, 73 | 9 | 3.6 | 4 | 16,000 |
| 1,055–1,220 | 43 to 50% | 14, 170 | 38 | 3.5 | 19,014 | 16,800 |
| 1,220–1,500 | Monitoring stops finishing | 17, 168 | 43 | 3.4 | 125,215 | 10,800 |
| 1,500–1,937 | 57 to 64% | 19, 1,278 | 174 | 4.7 | 1,167,680 | 6,200 |

Of a million lookups missed, 889,000 were never sent, and 985,000 belong to two generators. The median generator missed 85 of 13.8 million. Of 2.5 million calls of `Monitor`, 363,000 were missed.
The machines kept 93 cores busy, of which 69 were our nodes': 53 in lookup servers and 13 in voters. Heads' age had a p99 of 2.3 s, so the collapse of 0.5.0, which reached the voters, did not return.

## What gave way

**The lookup servers ran out of processors.** As labels move, more lookups need a search in each log. By half way every machine was 85 to 89% busy, of which 1.4 cores were its tunnels.
Equal machines answered from 16,000 to 39,000 searches a second with about five cores. This is one of them, at 33,000:

| Part of the process's time | |
| --- | ---: |
| Searches' proofs | 31% |
| Opening labels' records and finding their leaves | 19% |
| Batches, mostly monitoring | 9% |
| Writing replies | 6% |
| Sweeps; applying epochs | 5%; 4% |
| Across those rows: waiting for memory in `lines.touch`; asking for pages with `madvise` | 7%; 7% |

No other function has 3%, so no one change will free the fifth that is needed. We turned huge pages on for the mirror or the heap on six machines, four minutes before a sample.
The hosts' own variation hid any effect.

**Monitoring then finished almost nothing,** and 200,000 devices waited. We blamed wasted work, and [that was wrong](monitoring-at-a-busy-log.md). It was more likely starved of turns.
The waiting devices are goroutines in the generators, whose lag grew with them. So the late p99s are largely the generators'.

**The movers held the move** while most lookup servers were short of processors. That is by design, but here it cannot help: the move is 9% of a lookup server's time, and only the seal makes lookups cheap again.
A cluster that is too small half way through therefore stays there.

**Before that, the voters set the pace.** The slowest were 100% busy, a sixth of it taken by the host, and a head waits for the worst of ten ranges. [A lookup server that fits](a-lookup-server-that-fits.md) and [the ceiling](a-ceiling-for-the-fence.md) have the sums.

**A leader kept its office for 29 s on a link that carried too little.** Its machine had twice its peers' retransmissions. It lost the lead after 10 s, won it straight back, and took 17 s more to stand down by the rule in `consensus/stuck.go`.
Lookups went on, and nearly all of the run's 5,982 missed updates fell there. We did not find why the trials took so long.

One voter's machine was lost while the labels were checked. We do not know whether its two voters had filled its 4 GB.

## A second question, on the same machines

The run was stopped at 64% moved. Its machines held a full-size log in the middle of a move, in the voters' old files, which would take 300 core-hours to make again. So we kept them to ask:

1. Do the voters convert at full size, and what pace do they keep on the new store, on real disks?
2. With the rest of the move made under no load, do the seal and the wave succeed under the whole load?

That is a run that starts late, and not the story.

**The conversion worked.** All 58 voters converted at once, and reached their voted states. The slowest machine took 12.5 minutes, for about 27 million versions of two logs.
After a later stop, the logs signed again within 107 s.

**The new store moved labels at about 7,000 a second, with no load at all.** The old one had just kept 17,600 while every label was being checked. A voter's machine had under 2 GB of page cache, and read 20 to 120 MB/s, where it had read 15 to 21.
In one profile, 28% of an old voter's time went on asking for pages. One cell also lacked a range, so the comparison is rough. On tmpfs the two stores had cost the same.
The lost machine's replacement copied 14 of its 26 partitions in 12.5 minutes.

That repair cost us a start: the fleet asks one fixed replica for each past head, and gave up on it. We ran again with 567f8449 and a private change that asks only the last cell, as `drill wave --seed 91627 --check-share 0.05`.
Every label had moved by then, and the lookup servers had been restarted. Six still had huge pages on.

| Seconds | What one generator saw |
| --- | --- |
| 0–60 | The seal took 4 s. **Up to nine lookups in ten were refused,** from before the seal on. Each answer took up to 31 kB, in place of 4. Every sleeper had the final head after 50 s. |
| 60–170 | Lookups recovered, to a p99 of about 35 ms. Sleepers closed at a rate that rose from nothing to 1,000 a second in all. |
| 170–303 | Lookups kept that p99 until the last 50 s, and monitoring finished. **About 1,300 sleepers closed each second,** where 16,700 are needed. |

We stopped it with 211,987 of two million closed, at 162 kB each. It missed 4.8 million of 61 million lookups. There was no violation, and 2.7 million labels were checked.

**A cold start under load feeds itself for a minute.** Edges had no tops, so every answer was long, so the servers were full. Tops are bulk work, and on nine of the eleven servers their class got no measurable time.
Monitoring got under 0.05 of a core on the same nine, which confirms [that it starves](monitoring-at-a-busy-log.md). The page cache was cold too. A top makes lookups cheaper, so it should go before them.

**The wave has no room.** Once warm, lookups and tunnels kept the machines about 80% busy. Turns for monitoring and for peers' gathering had about 20 cores in all, waits for the disk included, and each server read 55 to 80 MB/s.
Those served the sleepers and 1,270 daily devices, which also close the log, so a closing took about 8 ms. Two minutes would need over 100 such cores. More than half of that time was the peers' class, so gathering history is the first thing to measure.

Both runs together, with their failed starts, cost 725 core-hours.
