# A clean run at full size

## The question

No release has carried the customer's load through a move without missing lookups. [The last attempt](0-6-1-at-full-size.md) ran short of memory on every lookup server at once.
[The scale model](a-lookup-servers-memory.md) says that `deploy/fleet/256.toml` has memory to spare, but it cannot show what processors or a real network do. So we ask of 88 machines:

1. Is the story clean on today's design, with both leaders, a machine of voters and a lookup server killed in the move?
2. Do the lookup servers have processor time to spare, now that [labels within the horizon need a round](a-horizon-for-the-fence.md)?
3. Where does the time go in the move and in the wave? The redesigns of the request path and the read tier must beat these figures.

A smaller cluster cannot answer the first, since a lookup server's memory follows the size of the whole log.

## The model first

`make model FACTOR=64` ran db49770d on an otherwise quiet machine, from 70% moved to the end. It missed none of 1.7 million lookups, and refused 28 syncs for memory, as the model does. Its lookups' p99 was 23 ms.

## Run 1: memory holds, and slow machines break it

    deploy/fleet/run.sh --faults story deploy/fleet/256.toml $I data results wave --calm 60s --seed 78041117

This was db49770d, unpatched. It took 52 minutes and 453 core-hours: 7 minutes to build, 8 to make the devices, 31 of load, and 4 of checks. **It was not clean, and we stopped it in the wave.**

The hosts were far busier than in the last run. Before the move they took 38 of the old lookup servers' 112 cores, and 15 to 23 during it. That was not spread evenly. At any time two to four of those 14 servers lost 50 to 70% of their time,
in bursts, and so did several of the 32 generators. Three generators fell up to a minute behind and never recovered, and two of them closed at most one sleeper a second. So we stopped the load at 1,842 s, and gave the machines back once 23 shards had reported.

| Of those 23 shards | Lookups missed outside stalls | Lookup p99 outside stalls, ms |
| --- | ---: | ---: |
| Before the move | 1,478 of 8.4 million | 262 |
| The move, of 25.8 minutes, with all four faults | 1,779,893 of 216 million | 557 |
| The wave | 0 of 30.7 million | 83 |

With their stalls they missed 2.79 million lookups, or 1.0%. The nine missing shards were the slowest, so the whole was worse. There was no violation in 265 million lookups, or in the 29 million labels that were checked.
The machines that made the faults had not reported, so the faults' periods are not apart. No line of the progress shows them above the noise.

| Busy cores, with tunnels, and those that the hosts took | Before | 20 to 55% moved | 55 to 100% | The wave |
| --- | ---: | ---: | ---: | ---: |
| Old lookup servers, of 112 | 47, 38 | 70, 17 | 63, 17 | 61, 11 |
| New lookup servers, of 72 | 3, 6 (of 48) | 28, 13 | 40, 9 | 34, 1 (of 48) |
| Voters, of 60 | 10, 12 | 38, 6 | 33, 9 | 10, 7 |
| Sequencers and movers, of 12 | 2, 3 | 7, 1 | 6, 2 | 3, 2 |

### What held

- **Memory.** An old lookup server ended with 11.6 GB available, and all 14 together read under 20 MB/s in the move, where 0.6.1's read 836. Its data volume had 4.8 GB free.
- **The fence's rounds.** A fifth of a healthy old server's searches made a call, early in the move. We saw no miss that they caused.
- **The wave,** which we had expected to take seven minutes. With each log on its own servers, the old ones have little else to do. Sleepers closed at about 17,000 a second. Of the 32 generators, 27 had closed all of theirs 90 to 215 s after the seal, and half of those within about 120 s.

### What gave way

| Finding | Evidence |
| --- | --- |
| **A label is lost while both of its holders are slow.** The other servers have its leaves, but not its record, and the voters' budget is far too small to stand in. | Three servers are named in six tenths of the misses that were sent. The healthy ones each had 1.5 cores idle. |
| **Heads did not come first.** | One server had 2.4 real cores, and needed 0.75 to apply epochs. For minutes it applied 0.4 a second. It spent 25% of its time on them, 14% on sweeps, and 37% on requests, most of which it refused as `behind`. |
| **Edges kept a late server late.** | They sent that one 3,900 searches a second while it was ten seconds behind. |
| **A starved generator collapses.** | It catches up in bursts, which then miss in seconds that do not count as stalled. |
| The last part's change to pages has a cost with memory in plenty. | `madvise` took 7.7% of a healthy server, mostly for the mirror on tmpfs. |
| Each edge fetched its own tops. | They took 7% of a healthy server, and 12 MB/s. |

**Our wrong guess** was that one slow server is the hard case, since that is what the drills have. With 14 servers, any two share a 91st of the labels, so the second slow server matters more than the first.

## The question for run 2

Since run 1, workers have replaced the gate, edges obey windows, any lookup server can answer a search from a borrowed record, and a starved generator gives up what it cannot send.
Each was tried only on one machine, with stalls that we made up. Do they remove the misses among really slow machines, and does the new scheduler hold at eight cores and 14,000 searches a second? The layout and the faults stay as they were.

## Run 2: lookups hold, updates do not, and one answer is wrong

The seed was 78530291. Every node and generator ran 496e0199, and f8d12b15 had built the past's files. It took 51 minutes and 433 core-hours. **It was not clean.**

These machines had no AVX-512, so VRF proofs cost more everywhere. Their hosts took less than half as much as in run 1. **So the two runs are not a fair comparison,** and this one does not show that borrowing survives run 1's machines.
Two generators' machines were lost, at about 1,260 and 1,680 s. The others had 17 GB free, so we think that the pool took them back. We stopped the load once all other sleepers had closed, and merged 30 shards.

| Of those 30 shards | Lookups missed outside stalls | Their p99, ms | Updates missed outside stalls |
| --- | ---: | ---: | ---: |
| Before the move | 0 of 11.2 million | 46 | 0 |
| The move, of 24.1 minutes, with all four faults | 2,400 of 270 million | 72 | 21,000 of 4.1 million |
| The wave, of 202 s | 7 of 37.5 million | 71 | 0 |

With the stalls it missed 11,472 lookups and 21,194 updates. In the progress, the four planned faults cost no lookup and at most two updates between them. The machine of voters took at least 40 s to be ready again.

### A wrong answer

The generators reported **one violation of P3** in 323 million lookups. At 323 s a lookup gave a label's old value as current, after that generator had seen it in the new log.
We learnt of it only from the report, half an hour later. We thought that the progress had not shown it. It prints each violation once, so our own filter had probably hidden it, and every later line now counts them.

We found a cause by reading. A server that is still applying the latest epoch may answer at the head before, if that epoch does not write the label. But a lookup server's epochs have only the writes of its own share.
For a [borrowed record](any-lookup-server-answers-any-search.md) it therefore saw no write, even in the epoch of the tombstone. A comment on that very function stated the assumption that borrowing broke.
The author, two reviewers and a build that borrowed every record had all missed it. A server now assumes that such an epoch moves any label that it does not hold.

Two simulated tests, `TestABorrowerThatLacksOnlyTheHeadOfATombstone…`, reproduce the old value and a false absence. The run kept no trace of its request, so that this was its path is an inference. No release had borrowing.

### Updates

Nearly all of the misses came in five episodes of 10 to 20 s, none of them a planned fault. We sampled the sequencers each second through the last two.

| At | What we saw |
| --- | --- |
| 150 and 300 s | The new log's heads were 10 to 14 s old, and its leader changed. |
| 220 and 450 s | The old log's heads kept coming, but it refused updates as `the open epoch is full`. At 450 s its leader refused up to 800,000 writes a second, where 28,000 were useful, and filled its machine. |
| 1,240 s | Both leaders were on one machine, which lost up to 2.5 of its 4 cores. The new log's leader refused up to 300,000 writes a second, signed nothing for 13 s, and then stood down. That cost 18,000 updates, and nearly all of the lookups that were missed outside stalls. |

Our first guess was a slow disk, since a leader had handed over for that reason. That was just as we took a profile, and the disks had waited for only 18 s in all.
[The causes](updates-are-not-bulk.md) were that users' updates counted as bulk once they piled up, and that refused bulk writes were resent until they starved the leader. Both are mended, but not yet tried at this size.

### What the next run should know

- **A slow leader is worse than a dead one.** One that signs nothing takes over ten seconds to stand down, and nothing keeps the two logs' leaders on different machines.
- **A stalled log gets lookups refused.** We suspect that searches which wait for a head fill the edges' windows.
- The run should go on to its end when a generator's machine is lost.
- The wave was slower than in run 1, at about 11,000 sleepers a second against 17,000, on these processors and with the new scheduler. The old log's servers had half of their cores idle. We have not found the limit.

## The question for run 3

The fixes for run 2's wrong answer and for its resent writes have run only on one machine. And we have no measure of what the machines wait for, which should choose the next work on speed.

1. Is 6a3b3bcd clean, once the two logs' sequencers have their own machines (`268.toml`)?
2. In each phase, how much of each machine's time goes to computing, sending, its disk and waiting? Which machines finish last, and why?

Every machine samples its kernel's counters once a second. We take profiles of each role before the move, in it and in the wave.

## Run 3: nearly no misses, and a move that collapses

The seed was 90010313, and every node and generator ran 6a3b3bcd. It took 32 minutes and 284 core-hours. **We stopped it at 25% moved,** since at its pace it would have used up the budget for the next run.
The hosts took about a sixth of all time, and over 40% of that of three old lookup servers, two new ones, two voters and two generators.

| Of 31 shards, outside stalls | Lookups missed | Their p99, ms | Updates missed |
| --- | ---: | ---: | ---: |
| Before the move | 0 of 11.1 million | 96 | 0 |
| The move | 40 of 101 million | 114 | 126 of 1.5 million |

Both are within a clean run's limits, on machines as slow as those that cost run 1 a hundredth of its lookups. With the stalls it missed 248,564 lookups, of which the generators never sent 246,796.
There was no violation in 117 million lookups, or in the 38.9 million labels that were checked. The planned faults begin at 30%, so none was made.

The move ran at 32,000 labels a second for two minutes, and then fell to between 8,000 and 20,000. [Most machines were then waiting.](where-the-time-goes.md) We tried three things by hand, and they are in the figures above.

| At | Guess | Step | The pace |
| --- | --- | --- | --- |
| 290 s | The new log's leader is too slow, since its machine loses 60%. | Restarted it | 35,000 for 40 s, and then 10,000 again |
| 410 s | Each pass waits for the slowest voter. | Stopped the six slowest voters' machines | No change. No lookup or update was missed for it that we could tell. |
| 505 s | The old log's leader is too slow, since its machine loses 64%. | Restarted it, and those voters | 22,000 |

The cause was a stable collapse. One head in six was late, and each late head cut the sequencers' share for bulk writes. After a refusal the replicas sent their small batches one at a time, and movers timed out and sent the same writes again.
So the last part's fix for resent writes had traded lost updates for the move's pace. A new leader starts with a whole share, which is why a restart helped briefly.

Neither slow leader handed over, since their heads were late by under two seconds. Four of the six restarted voters' machines still had a replica that was not ready after a minute.

## The question for run 4

Since run 3 the move's collapse has a fix, a hindered leader hands over, edges send fewer packets, and generators take over each other's sleepers. At a quarter of the size they have missed almost nothing.
Is the whole story now clean on `268.toml`, and how long does the wave take? The leases now last 30 s in place of 6, and the rest stays as it was.

## Run 4: clean

    deploy/fleet/run.sh --faults story deploy/fleet/268.toml $I data results wave --calm 60s --seed 90040631

Every node and generator ran f8b6e1d5, unpatched, and 40a4e062 had built the past's files. Nobody touched it but to take two profiles in the wave. It ended by itself after 41 minutes and about 370 core-hours.
**It was clean, once each generator's stalled seconds are left out.**

| | Lookups missed outside stalls and faults | Their p99, ms | With the stalls | Updates missed |
| --- | ---: | ---: | ---: | ---: |
| Before the move | 0 of 11.9 million | 56 | 0 | 0 |
| The move, of 17.6 minutes | 0 of 176 million | 72 | 95,229 | 0 |
| The wave, of 116.6 s | 0 of 23.0 million | 56 | 74,297 | 0 |

Of the 185,891 lookups that were missed in all, the generators never sent 185,483. All but three fell in a generator's stalled second. Those were 974 of about 39,700, and three generators had six tenths of them.
One froze for nine seconds at the end of the wave, which we did not explain. The old leader's kill overlapped one such stall. The other faults cost seven lookups between them.

The move held the default pace of 40,000 labels a second from start to end, through all four faults. So it was that limit, and the 30 s of leases, that set its time.

### What this does not show

- **The hosts were kinder than in run 3.** They took 5 to 10% of the servers' time in the move, against 16 to 20%, and no server lost over 40% on average. So the two runs do not measure the fixes against each other.
- **It is one run.** The quarter-size run shortly before it was not clean: a voter that had fallen behind stopped the log when its peer was killed. That can still happen here.
- The leases lasted 30 s, and the sequencers had 12 more cores than in run 2. We saw no stall that was long enough to need the longer leases.
- Generators closed 127,993 sleepers for each other, and did 52,423 steps twice. Without that, the slowest generator would have set the wave's time again.
- Later commits changed the scheduler's treatment of long batches and the voters' stores. Neither has run at this size.

## The question for run 5

Since run 4 the scheduler has changed twice, monitoring passes a gate, and edges hedge and spill differently. The gate slowed two small waves by a second each, and it takes a cold disk for load.
Is the story still clean with the code of 0.7.0, on the same `268.toml`, and does the wave still close in 120 s? Only the full size has a wave that waits for disks.

## Run 5: clean again

    deploy/fleet/run.sh --faults story deploy/fleet/268.toml $I data results wave --calm 60s --seed 100405127

Every node and generator ran 874ae8a1, unpatched. Only tests and documents changed between that and the release. It ended by itself after 35 minutes and 323 core-hours.
**It was clean, once each generator's stalled seconds are left out, and the wave closed in 86 s.**

| | Run 4 | Run 5 |
| --- | ---: | ---: |
| Lookups missed outside stalls and faults | 0 of 213 million | 0 of 211 million |
| Lookups missed in all; those that were sent | 185,891; 408 | 115,979; 4,919 |
| Updates missed in all | 0 | 243, none of which was sent |
| Generators' stalled seconds | 974 | 457, of which one generator had 242 |
| Lookups' p99 without stalls and with them, ms | 69; 295 | 61; 103 |
| Head age p99, s | 2.0 | 1.4 |
| Busy cores in the move | 126 | 115 |
| The wave, s | 116.6 | 85.9 |
| Servers' time for a sleeper, ms; its bytes, kB | 3.4; 98 | 2.9; 93 |

Every miss fell in a stalled second of its own generator. The old leader's kill overlapped one such stall, and the other three faults cost nothing.

We had feared that the gate would narrow while the disks were cold. **The wave's start was faster instead:** it reached 29,000 sleepers a second after about 20 s, where run 4 closed 7,000 a second for 35 s and refused closings for memory.
The gate may explain that, since it keeps closings from piling up. But these were other machines, on which everything cost about a tenth less, so we cannot say what the gate gains by itself.

### Run 5 beside each target

A bare exchange had a p99 of 40 ms, and generators stalled in 1.2% of their seconds.

| Target | The whole run | Without stalls and faults |
| --- | --- | --- |
| No violation | None in 242 million lookups, or in the final check of 40 million labels | |
| One lookup missed in a million | **479.** The generators never sent 111,060, and 4,919 others were missed. | None of 211 million |
| One update missed in 10,000 | 0.7, none of which was sent | None of 3.2 million |
| Lookup p99 of 50 ms, and 100 ms in every 10 s | **103** and **1,360** | **61** and 94 |
| Lookup p99 of 50 ms in the wave, with none missed | **124**, with **50,296** missed | **58**, with none missed |
| A p99 of 100 ms and no failed lookup while a server dies | 49 and none for the voters' machine, and 46 and none for the lookup server | |
| Writes resume 1.5 s after a leader dies | 0.9 and 1.3 | |
| 6 kB sent for a lookup late in a move | **6.6**, and 6.0 over the whole move | |
| Update p99 of 2.5 s, and 6 s mid-move | 2.1 and 3.7 | 2.1 and 3.5 |
| Head age p99 of 2 s | 1.4 | 1.4 |
| Every `Monitor` finishes, with a p99 of 60 s | **Nine** of 1.5 million were never sent, and the p99 was 0.4 s. Those devices had missed 0.5 versions each, where a day's updates imply 6.5. | |
| Sync of 500 with a p99 of 250 ms | **655** | **573** |
| Every label moved in 20 minutes | 17.6, at the default pace | |
| 65 busy cores in the move | **115**, with the tunnels | |
| Every sleeper has the final head in 10 s, and has closed in 120 | **12.5** and 85.9 | |
| 75 kB for a sleeper, and 300 at p99 | **93** and 231 | |
