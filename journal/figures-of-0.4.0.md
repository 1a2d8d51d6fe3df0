# The figures of 0.4.0 at full size

The manual gave these until [the story ran on the new store](the-story-on-127-cores.md).

## Separate machines

These are one run of 0b4f7f4 on 128 cores, with 24 generators of 8 cores, and one of 3c89cd2 on 241, with 38. Each commit has its spec. Their servers' code is the same.
The machines were virtual and about 2 ms apart. Their traffic passes through tunnels that use their own cores, and equal machines differ in speed by up to a half. The two runs overlapped,
and the hosts took up to a fifth of some machines' time. A bare TLS exchange on such machines had a p50 of 1.9 ms and a p99 of 7.3, but we did not time it beside these runs.
[The fleet](../cmd/keyferry-fleet/README.md#many-machines) has the commands.

    keyferry-fleet drill wave --spec deploy/fleet/128.toml --dir data --shard $I/24 --start-at - --calm 30s --seed 6113 --sleepers 300000 --in-flight 600
    keyferry-fleet drill wave --spec deploy/fleet/241.toml --dir data --shard $I/38 --start-at - --calm 30s --seed 7349 --move-rate 48000

There was no violation in 660 million lookups and 10 million updates. **We stopped both runs in their waves, so their labels were not checked afterwards.**
That was last done in [a run on 234 cores](../journal/the-whole-story.md), of earlier code. One generator of the smaller run started 70 s late, and its waits and misses are left out.

Each fault below is a process that was killed and restarted 10 s later, and its figures cover 13 s. These runs were of release 0.4.0, which refused a lookup that needed the
leader while one was being elected. Such a lookup now waits for up to 5 s, which has not been measured at this size.

| Period | Missed on 128 cores | Lookup p99, ms | Missed on 241 cores | Lookup p99, ms |
| --- | ---: | ---: | ---: | ---: |
| The move, with no fault | 93,798 of 296 million | 81 | 25 of 236 million | 21.5 |
| The old log's leader | 441 | 33 | 438 | 26 |
| The new log's leader | 0 | 34 | 0 | 18 |
| A replica of each log | 0 | 44 | 0 | 22 |
| One of the old log's lookup servers | 0 | 63 | 0 | 23 |
| One of the new log's | 0 | 34 | 0 | 21 |
| After the seal, with the wave | **7.7 of 33 million** | **1,638** | 1,327 of 25 million | 54 |
| Another of the old log's lookup servers, in the wave | | | 1 | 33 |

![Waits and labels moved, on 128 cores](figures/move-128.png)
![The same on 241 cores](figures/move-241.png)

Each point is the median second of ten, and the dashes mark the faults.

On 128 cores the first four fifths of the move had a p99 of 48 ms and 1,986 misses. Of all the misses in the move, 67,000 came from one generator that fell seconds behind. The generators
were 13 ms late at p99, where the method allows 5. On 241 cores they were 2 ms late, and 1,002 of the wave's misses are lookups that our stop cut off.

After the seal, the new log's four lookup servers limited the smaller cluster. In the larger, the wave began at 18,000 phones a second and fell to a third of that, with a few of the old log's replicas
overloaded. [The journal](../journal/on-128-cores.md) has the profiles.

## Against the targets

Waits are those of the move, unless a row names the wave. Bold marks a miss.

| Target | 128 cores | 241 cores |
| --- | --- | --- |
| Lookup p99 of 25 ms, and 100 ms in every 10 s | **81** and **4,391** | 21.5 and **186** |
| No failed lookup while a server dies, and a p99 of 100 ms | **441 failed** when the old leader died. 63 ms. | **438 failed** then. 26 ms. |
| 6 kB sent for a lookup, late in a move | **6 to 7**, and 5.7 over the move | **6 to 7**, and 6.1 over the move |
| A restarted lookup server is back in 2 minutes | **134 s** in the old log, and 45 in the new | **123** and 94 s in the old, and 8 in the new |
| Update p99 of 2.5 s, and 6 s mid-move | **3.2** and **9.6**. 7 were missed. | **5.3** and **10.7**. 255 were missed, and 3,672 in the wave. |
| Head age p99 of 2 s | 1.8 | 1.8 |
| Every `Monitor` finishes, with a p99 of 60 s | 1.2 s. **After the seal few finished.** | 1.1 s. **In the wave 2.7% had not when we stopped.** |
| 40 million labels moved in 20 minutes | **26.9** | **20.8** |
| 2 million sleepers proved in 10 s | 6 s, for 300,000 | **13.7** |
| All closed in 120 s | **6,012 of 300,000 in 175 s** | **876,388 in 138 s** |
| 150 kB a sleeper, and 500 at p99 | | **155** and 324, as sent to an edge server |
| Lookup p99 of 50 ms in the wave, and none missed | **1,638**, and **23%** | **54**, and **0.005%** |
| Writes resume within 1.5 s of losing a leader | 1.2 and **2.4** | 1.3 and 1.4 |
| Sync of 500 with a p99 of 250 ms | **1,262** | **1,343** |

## Sizing

This is the cluster of 128 cores above. Its lookup servers kept everything in memory, so take today's memory and disk from [deploying](../docs/deploy.md#lookup-servers).
Busy cores are the mean during the move, for all of a role's machines, and include the tunnels. Memory and disk are for each machine.

| Role | Machines | Busy cores | Memory | Disk |
| --- | --- | ---: | --- | --- |
| Old replicas, three cells of nine | 27 of 1 core | 15 | 4 GB, with the page cache | 17 GB |
| New replicas, three cells of four | 12 of 1 core | 8 | 4 GB, with the page cache | 7 GB |
| Both logs' sequencers, and the movers | 3 of 3 cores | 5 | 3 GB for each sequencer | Not measured |
| Old lookup servers | 6 of 8 cores | 32 | 26 GB before the move, and 31 GB at the peak | 19 GB |
| New lookup servers | 4 of 8 cores | 15 | 22 GB at the peak | 2 GB |

The lookup servers together send about 1.2 GB/s, which is the bytes of a lookup times the rate. A sequencer sends about 70 MB/s in a benchmark of the move.

**The new log needs more lookup servers after the seal,** so [share them](../docs/deploy.md#lookup-servers) between the logs. Four were not enough then. Ten were 60% busy with the wave, and we have tried no number between.

The old log's replicas are as many as their disks demand: a copy is the versions times 475 bytes and a value, and each replica also has 49 bytes for each head.
One core each is enough for the move, but was not for the wave.
