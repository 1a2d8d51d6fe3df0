# Full size, again

## The problem

[The first attempt](full-size.md) carried 90,000 lookups a second on 364 cores, took 28 minutes to move, and never
checked each label's last value. We had sized it from small clusters, and they had misled us. So this time we held
full-size data on 32 machines for 45 minutes, and put each change on it as it was made.

**The whole scenario now runs, on three times the cores of the goal.** One drill moved every label under 200,000 lookups
a second, lost two leaders and two replicas, sealed, brought back 2 million sleepers and checked all 40 million labels.
No promise was broken. The figures are in [the figures of 0.2.0](figures-of-0.2.0.md#full-size).

The changes have their own entries: [lookups](lookups-across-machines.md), [the move](faster-move.md),
[records](label-fronts.md), [the page cache](page-cache.md), [recaps](recap.md) and [the wave](wave.md).
This one is about where to put the two logs.

## Sharing machines between the logs

A move takes the load from one log to the other, so two separate fleets are each half idle. If every machine holds
an eighth of both, the total should stay level, and 128 cores might do. We tried that first, with 4 cells of 8 and
five more machines for the sequencers. Each row is one run, of one to four minutes.

| Code | State | Lookups offered | Cores in use, of 4 | Result |
| --- | --- | ---: | ---: | --- |
| 74c52c1 | No move | 100,000 | 1.6 to 2.1 | p99 38 ms, none missed |
| 74c52c1 | No move | 200,000 | 2.2 to 2.8 | p99 103 ms, 0.04% missed. We have 6 of the 16 shards' reports. |
| 6e2fb8d | The move's start | 200,000 | 3.2 to 3.5 | 15% missed, 25,000 labels a second |
| 6e2fb8d | Merges have begun | 140,000 | 2.6 to 3.5 | 30% missed |
| 2dfe68a | A quarter moved, with more memory | 100,000 | 3.3 to 3.5 | p99 about 300 ms, 14,000 labels a second |
| 1e1c5d1 | Half moved, and the move stalled | 100,000 | 2.9 to 3.4 | p99 100 to 500 ms |
| 1e1c5d1 | The move alone | 1,000 | 1.8 | About 60,000 labels a second |

After the third row we thought that 30% less would meet the target. Three things were in the later rows.

**The collector had no room.** A replica's budgets added up to its heap's limit, with 2.0 GB live under 2.16. It showed
only once the store's share had filled, five million labels into the move (74533cd, f556370).

**Our generator did work that no phone does.** It kept 4,096 devices, and any update could displace one. A busy account's
next device was then new, and had to check every version of the run so far. That grows with the square of the run's length.
With only 20,000 lookups a second, reading paths was still 36% of a replica. Now a shard's 4,096 busiest accounts keep their
devices (106067f). **This makes the load lighter than the first attempt's**, and we cannot say how much of the gain it is.
The mistake was useful. When we restarted the generators, all those devices caught up at once and took up to 70% of the lookups
with them, which is how we learned that [monitoring did not give way](wave.md#lookups-during-a-wave).

**A replica has a fixed cost, and sharing pays it twice.** In the first two rows a further lookup costs about 170 µs, so most of
the first row is not lookups. A replica with any load calls its mates a thousand times a second, and serves as many calls. Half way
through the move, a machine sent 8,000 packets a second, and the new log's replica sent 45% of them for a sixth of the bytes.
The level total that we had counted on does not exist, either. A phone's first lookup of a moved label asks both logs.

| Both ways, at b0c9ca0 | Cores | Lookups offered | Missed | p99 | Labels a second |
| --- | ---: | ---: | ---: | ---: | ---: |
| Shared: 3 cells of 9 | 128 | 100,000 | 4% | over 1 s | 16,000 |
| Separate: 7 cells of 8 and 7 of 5 | 384 | 200,000 | 0.0007% | 105 ms | 40,000 |

Both are a matter of the cluster file, so no code lost. We chose separate machines, which also keeps the logs' failures apart.
The separate fleet was half idle. We sized it so that one run would succeed, and did not look for the least that holds.
It used 192 cores, so no placement of this code fits in 128.

## Where the time goes

Shares of a replica's process, from two machines for ten seconds. Its machine uses a third more, on the network.

| | Old log, before the move | Old, at minute 12 | New, at minute 12 | Old, in the wave |
| --- | ---: | ---: | ---: | ---: |
| Cores | 1.3 | 1.7 | 1.5 | 2.2 |
| Proving searches | 28% | 14% | 16% | 2% |
| Reading paths, mostly for mates | 17% | 14% | 10% | 37% |
| The VRF | 5% | 12% | 22% | 1% |
| Merging | | 19% | 5% | |
| Applying epochs | 1% | 8% | 11% | |
| Packing | 8% | 5% | 6% | 2% |

The rows overlap a little, since a search reads some paths and may evaluate the VRF. No row is worth a third of the total.
What would be is whole copies, which have no mates. The old log is 120 GB, and these machines have 24 GB of disk.

## The tail

With no move the median is 16 ms and the p99 79. Mates' beat and the edge's gathering [put about 5 ms on the median](lookups-across-machines.md).
For the tail we have suspects and no proof. Hosts took 13 of the old log's 224 cores, and from one machine 1.6 of its 4. A lookup
needs several of its cell's eight. The generators were also 18 ms late at p99. One cell under the same load had a p99 of 37 to 49 ms.

The wave shows the same. Fifteen shards closed in 147 to 186 s. The last three took 261 to 276 s, and they shared the cell
with that machine. A shard keeps to its cell while the cell answers, however slowly. The other shards' final checks had begun by then, too.

We saw only afterwards that the drill's own default held the wave back. A shard serves 128 sleepers at a time, so at 15 to 27 ms for a search
its 95,000 proofs could not take less than 11 to 20 s, whatever the servers had to spare. Closing was nearer the servers' limit.

## Not explained

- When the new log's leader was killed, replicas refused 5,351 lookups in one second as over capacity. Its leases were still good.
  We guess that searches waited for a head that their phones already held, and filled the 512 places.
- Of the 7,777 missed with the old log's leader, 355 are refusals for labels near the fence, which the design requires.
  The rest came four seconds later, and most were never sent.
- One of five sequencers was restarted and found its port taken. We fixed a race that could do that (0cd6abe), without reproducing it.

## What it cost on one core, and on one machine

The new records take longer to read, so we ran 0.1.0 and 134e493 alternately at 4 million labels, three times each.

| Server, µs | 0.1.0 | 134e493 |
| --- | --- | --- |
| Lookup, 1 version | 57.6, 56.9, 56.7 | 55.8, 56.4, 53.1 |
| Lookup, 16 versions | 165, 148, 125 | 140, 150, 147 |
| Update | 609, 564, 592 | 602, 586, 569 |
| Monitoring after two weeks | 3,465, 3,753, 3,850 | 883, 899, 758 |

Nothing got slower. We had feared so, after runs on another machine gave 61 to 69 µs for one version and 707 to 769 for an update.

A move at a tenth of full size does not fit on one machine of 32 cores. The generator never sent 24% of its lookups, and updates
that met their label mid-move had a p99 of 71 s. No promise was broken. We did not find why those updates waited so long.
