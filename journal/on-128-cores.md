# On 128 cores

## The problem

[On 234 cores](the-whole-story.md) the move had kept 112 busy, and we had concluded that 160 might hold it and 128 would not. The wave had taken 538 s. We went after every
part of that profile at once: [the search](half-a-search.md), [the packets](one-packet-for-a-packet.md), [the bytes](deeper-tops.md), [the voters](a-voter-of-one-core.md),
[the past](a-cheaper-past.md), [lookups after the seal](crossing-a-seal.md) and [the scheduler](lookups-beside-a-wave.md). Then we ran the full size three times.
[Performance](../docs/performance.md) has the figures of the last two.

| Run | Code | Cores | The move | After the seal |
| --- | --- | ---: | --- | --- |
| First | 3b59d93 | 128 | Held at 85%, with the old lookup servers' memory full | Not reached |
| Second | 0b4f7f4 | 128 | 26.9 minutes, on 75 busy cores, with a lookup p99 of 81 ms | 23% of lookups missed, and the wave stood still |
| Third | 3c89cd2 | 241 | 20.8 minutes, on 120 busy cores, with a p99 of 21.5 ms | Lookups held, and 44% of the sleepers closed in 138 s |

No answer was wrong in any of them. **None was clean, and none reached the check of every label.** The last two ran side by side, and we stopped them as our time on the machines ran out.

Between the first two we lost a prepared cluster. We gave the generators a start time that had passed by 4 s, and had deleted their mirror in the same step, so all had to be built again. That cost about what
the two checks of the labels needed. Keep the mirror until every generator, the first above all, has said that it is ready.

## The first run

The processors were enough from the start. An old lookup server took 33,000 searches a second on 4 to 5 cores, where it had taken 20,000 on 5.6. Voters of one core, which we had never tried, were from a fifth
to fully busy. Until 80% moved, the shard that we watched missed no lookup, through six kills.

**Memory ended it.** With six servers, each holds a third of the records. The forecast for the end of the move was 29.5 GB, and they reached 29.8 at 85%. The movers held the fence, as they should, and
lookups went on. But raising `memory` took a restart then, and we restarted all six at once to save time. They [did not come back](loading-all-at-once.md) in the four minutes that we waited.

| To fit six servers | |
| --- | --- |
| A seventh, and three in the new log | Saves 1.1 GB each. The new log's four were already 5 of 8 cores busy, so we did not try it. |
| Give each 31 GiB of its machine's 31.4 | Leaves nothing for the page cache, which the wave needs. |
| **Drop a level of hashes as a server fills** (a00fea0) | Chosen. In the second run they levelled off at 28.4 GB. A search costs up to a third more. |

## The second run

| Busy cores in the move, tunnels included | 234 cores, before | 128 cores | 241 cores |
| --- | ---: | ---: | ---: |
| Old lookup servers | 53 | 32 | 55 |
| New lookup servers | 35 | 15 | 30 |
| Old replicas | 12 | 15 | 18 |
| New replicas | 8 | 8 | 11 |
| Sequencers and movers | 4 | 5 | 6 |

The first column also covers its wave. The last two have the same code and load, and 23 lookup servers used 85 cores where ten used 48. Each server applies every epoch, and each pair of an edge and a server
sends its own packets, so more machines make every lookup dearer.

**The waits are what misses.** No lookup machine was over three quarters busy when we looked, and in the first run a lookup queued for half a millisecond on average. Yet the p99 rose from 25 ms to 60 as labels moved.
We shortened the gathering (940bc5a) and made epochs give way (20f8d25, 8c6f3d7) between the runs, and can show no gain. The machines were slower the second time: before the move, the p50 was 7 ms where it
had been 3.4. Two things are known to add to the tail. An absent label below the fence needs a round trip to the leader, and that is 2% of lookups by the end. And the generators were themselves 6 to 13 ms late.

**The seal then overloaded the new log.** Its four servers were 6.7 to 7.2 cores busy, and the old log's six were at 3. We had moved work from the old log to the new on purpose, since the old had been the limit on 234
cores. The record of the final head was 9% of a new server's process, and reading and admitting requests 14%. The new log was asked 1.2 searches a lookup, against 1.04 on 241 cores, we think because refused phones try again.
Sleepers give way to lookups, so they got almost nothing. It had not recovered after three minutes, although a real phone learns of the seal once, and the drill's never do.

## The third run's wave

For ten seconds sleepers closed at 18,000 a second, which would have been two minutes for all. We killed an old lookup server 15 s in. The rate halved, and later averaged 6,000, while lookup machines were
never over 82% busy when we looked, and the generators had cores to spare.

The sleepers were waiting for the old log's replicas, which still send the values that an owner missed. **In every cell the eighth replica of nine was full.** Two others that we sampled were a third busy.
The full ones had refused 34,000 to 231,000 calls from peers, and one of the others 2. In one of them, 58% of the process went to excerpts, half of that in loading and checksumming a label's record.
Updates timed out on excerpts too.

We first blamed one account with very many versions. But an excerpt loads only a record's front, and in a small drill 645 excerpts were for labels that came up twice at most. All three sampled replicas took 2,000 major
faults a second, each of which stops a process of one core. So our guess now is a convoy: one range fell behind, its calls timed out and went to the same range in the other cells, and its sleepers came to hold most of the places
that the generators serve at a time. We have not confirmed that, nor told its part from the killed server's.

## Wrong guesses

- We took processors to be what 128 cores lacked. They lacked memory, and then a fifth server on the other side.
- We chose [the answer with the seal](crossing-a-seal.md) by its cost to both logs together. What counts is the busier log.
- We gave the old replicas one core because the move left them idle, and kept that for the wave.
- We expected 48,000 labels a second from nine new replicas of two cores. They gave 32,000. The fence's pace follows the time that a pass takes, and so the slowest cell's busiest machine.
- We went to full size twice without running the scale model through a seal with this split. It might have shown the new log's overload for nothing.

## What is left

1. Take the wave off the old replicas' disks. Six sleepers in ten need an excerpt. Ask for its pages before touching them, as an epoch does, and drop a call whose caller has given up.
2. Try five lookup servers in each log after the seal, or let a machine change sides there. The old log's had half their time idle.
3. Have an edge back off when a log refuses lookups, so that retries do not add a fifth to an overload.
4. Lookups that need the old leader fail while it is replaced: 440 in each run, where the run on 234 cores had none.
5. Find why updates' p99 reaches 3 to 5 s late in a move. It was worse on the larger cluster.
