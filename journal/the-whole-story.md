# The whole story, on 234 cores

## The problem

No release since 0.2.0 had gone through the move, the seal and two million sleepers at full size. We planned a clean run on at most 244 cores, and then smaller
clusters. Machines were not to be had for the first fifty minutes that we asked, and nine of the 91 never came. So there was one run, and the new log had six replicas where we wanted nine.

It ran 42b8baf on the lookup servers, and 67fa999 elsewhere, which differs only in the lookup servers' heap. One lookup server came back from its fault with the code of ead4e2c.
[The figures](#the-figures) are at the end, and [later runs](on-128-cores.md) have a file of their own. **No promise was broken and nothing collapsed, but it was not clean:** the wave took 538 s against 120, and 0.65% of its lookups were missed.
Release 0.3.0 had closed 59% after 12 minutes and missed 30%, and 0.2.0 had taken 276 s on 384 cores under a lighter load.

The final check of the labels took over ten minutes on most shards. It needs only lookup servers, so we stopped the old log's replicas part way through it.

## The move

Ten seconds of one old lookup server, at 4% moved and about 20,000 searches a second:

| | Cores |
| --- | ---: |
| Proving, which is about 90 µs a search, from 115 to 155 | 1.9 |
| Applying epochs, a third of it in moving lists to fresh memory | 0.7 |
| The rest of the process | 1.6 |
| Tunnels | 1.4 |

The replicas of the old log took 0.4 core each, tunnels included, where both logs had taken 1.7. So owners are off the voters, and one core each should do, though we have not tried it.

The new log's six replicas were 70 to 95% busy from the middle on, in equal parts VRF proofs, applying and merging. The move fell from 40,000 labels a second to 25,000 and
then below 20,000, which is what it should do, and lookups did not notice. Updates did: their p99 rose from 2.6 to 3.2 s.

Nearly all the lookups missed in the move were refused as behind, in its first half. We guess that a slow machine took longer over an epoch than a lookup near the fence will wait. So a server now
applies on half of its cores and not a quarter (ead4e2c). On the one server that ran it, in the new log, we could see neither gain nor harm.

## The wave

| Cores of the processes, mean | The load alone, just after | With the wave |
| --- | ---: | ---: |
| Old lookup servers | 27 | 42 |
| New lookup servers | 31 | 41 |
| All replicas | 4 | 9 |

Single lookup machines were 65 to 90% busy when we looked, tunnels included. On an old one, 37% of the process read the past, and more of that went to tiles than to the table. The disk answered 7,500 reads a second and nobody waited for it.

## Wrong guesses

- **We expected a sleeper to cost 4.2 ms. It cost 8.** The tree is deeper than any that we had measured it on, and the machines are slower.
- **We took the load after a seal to be cheap, again.** The new log answered 320,000 searches a second for 200,000 lookups, we think because phones that meet the seal also read
  the record of the final head. We had judged [answering with the seal](lookups-in-a-sealed-log.md) to be worth 5 cores, and it would add to that side.
- **We expected the sleepers to take whatever was idle.** On average a quarter of the lookup machines' time was not used. A label has two holders, the slowest machines refused
  while others had room, and a shard's sleepers wait for the slowest.
- **We took the refusals for memory in [the scale model](scale-model.md) for an artefact of its small reserves.** They were two thirds of the misses here too. The model also gave 358 s, which we
  discounted. It was nearer the truth than our estimate.
- We gave the lookup servers eleven machines for their processors. But each pays 0.7 core for the same leaves, so the old log's cost more in all than seven had.

## What is left

By these figures the move needs about 110 busy cores, so 160 might hold it and 128 would not. A wave of two minutes needs 130 more than that. In order of likely gain:

1. Find why lookups are refused for memory while sleepers are served, since they should go first. We had [cut that memory by a third](a-full-server.md).
2. Send the record of the final head with the answer, so that a lookup in a sealed log is not four searches.
3. Let the idle replicas take sleepers that the lookup servers refuse. In the model 0.3.0 closed more in its first minutes, by using them.
4. Make tiles cheaper. A key at four entries costs three times what it does at 24 distinguished ones.

## The figures

This is one run of 42b8baf, with the cluster of the table below and 27 generators of 8 cores. The machines were virtual, with AVX-512,
and about 2 ms apart. Their traffic passes through tunnels that use their own cores, and equal machines differ in speed by up to a half.
A bare TLS exchange between them, of the same size and rate, has a p50 of 1.9 ms and a p99 of 7.3. [The fleet](../cmd/keyferry-fleet/README.md#many-machines) has the commands.

    keyferry-fleet drill wave --spec deploy/fleet/234.toml --dir data --shard $I/27 --start-at - --calm 30s --seed 2701

There was no violation in 390 million lookups and 6 million updates, no update was missed, and afterwards all 40,526,657 labels had their
last saved value.

| Period | Seconds | Lookups missed | Lookup p99, ms | Writes stopped, s |
| --- | ---: | ---: | ---: | ---: |
| The move, with no fault | 1,309 | 1,047 of 262 million | 25.6 | |
| One of the old log's lookup servers killed | 13 | 19 | 22 | |
| The old log's leader killed | 13 | 0 | 23 | 1.1 |
| The new log's leader killed | 13 | 0 | 24 | 1.4 |
| A replica of each log killed | 13 | 0 | 21 | |
| One of the new log's lookup servers killed | 13 | 0 | 23 | |
| **The wave**, with another old lookup server killed | 539 | **696,000 of 108 million** | **770** | |

![Waits and labels moved during the move and the wave](figures/move-234.png)

Each point is the median second of ten, and the dashes mark the faults.

The move began at its limit of 40,000 labels a second, and slowed when the new log's six replicas ran out of processor time.
The wave was limited by the lookup servers of both logs. In it the generators were also 59 ms late at p99, against 3 ms in the
move, and never sent a quarter of the missed lookups. 

### Against the targets

Waits are those of the move, unless a row names the wave.

| Target | Measured | |
| --- | --- | --- |
| The whole load on 128 cores, during the move | Held on 234 | **Missed** |
| Lookup p99 of 25 ms, and 100 ms in every 10 s | 25.6 and 63 ms | **Missed**, met |
| No failed lookup while a server dies, and a p99 of 100 ms | 19 failed, in one fault of five. 24 ms. | **Missed**, met |
| 6 kB sent for a lookup, late in a move | 8.4 kB, and 7.4 over the whole move | **Missed** |
| A restarted lookup server is back in 2 minutes | 28 s in the new log, and 114 and 125 s in the old | Met in part |
| Update p99 of 2.5 s, and 6 s mid-move | 3.2 and 8.0 s | **Missed** |
| Head age p99 of 2 s | 2.1 s | **Missed** |
| Every `Monitor` finishes, with a p99 of 60 s | 0.3 s. In the wave 56 s, and 0.4% were refused. | Met, but for the wave |
| 40 million labels moved in 20 minutes | 22.9 minutes | **Missed** |
| 2 million sleepers proved in 10 s | 12 s | **Missed** |
| All closed in 120 s, at 3 ms of servers each | 538 s, and 8 ms | **Missed** |
| 150 kB a sleeper, and 500 at p99 | 191 and 418 kB | **Missed**, met |
| Lookup p99 of 50 ms in the wave, and none missed | 770 ms, and 0.65% | **Missed** |
| Writes resume within 1.5 s of losing a leader | 1.1 and 1.4 s | Met |
| Sync of 500 with a p99 of 250 ms | 803 ms | **Missed** |
| 450 bytes of disk a version, beyond its value | About 590 | **Missed** |
| 80% of capacity at five times the load, and one token at most doubling others' p99 | See [overload](../internal/transport/admission/README.md) | Met in part |

We have not measured the wave on an auditor's word at full size, a tenth of full size on one machine, or a million lookups a second.

### Sizing

This is the cluster of the run above, `deploy/fleet/234.toml` of that time. Busy cores are the mean over that run, for all of a
role's machines, and include the tunnels. Memory and disk are for each machine.

| Role | Machines | Busy cores | Memory | Disk |
| --- | --- | ---: | --- | --- |
| Old replicas, three cells of nine | 27 of 2 cores | 12 | 8 GB, with the page cache | 18 GB |
| New replicas, three cells of two | 6 of 2 cores | 8 | 8 GB, with the page cache | 15 GB |
| Both logs' sequencers, and the movers | 2 of 4 cores and 1 of 8 | 4 | 3.7 GB for each sequencer | Not measured |
| Old lookup servers | 11 of 8 cores | 53 | 20 GB before the move, and 30 GB at the peak | 17 GB |
| New lookup servers | 8 of 8 cores | 35 | 17 GB | 3 GB, by estimate |

A lookup server sent up to 230 MB/s during the wave. A sequencer sends about 70 MB/s in a benchmark of the move.
