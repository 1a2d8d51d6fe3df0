# A lookup server's memory

## The problem

[At full size](0-6-1-at-full-size.md), each of 16 shared lookup servers of 0.6.1 had 19 GB of mirror on tmpfs and 7 GB of heap by the time that 84% had moved. Its machine had 33 GB.
The servers then read 836 MB/s between them, and refused a quarter of all lookups until the seal. We had no profile from inside that trouble.

All figures below come from a development machine with a load average of 60 to 340, and each run was made once unless we say otherwise. Trust the bytes and the counts of reads, and the waits only roughly.

## Where the memory goes

These are GB for one of those servers at the end of the move. The heap's rows are calculated from its budgets, and add up to the 7 that we saw. The files' rows are from the model, times its factor.

| Part | Old log | New log | Can it shrink? |
| --- | ---: | ---: | --- |
| Fresh leaves and records, at most | 1.45 | 1.45 | Only by more sweeps |
| Trails, tops, popular proofs and the log tree's end | 0.55 | 0.55 | By tenths |
| Requests and tokens, for both logs | 0.6 | | No |
| Room for garbage, for both logs | 2.4 | | **Now 0.8** |
| Mirror, with its tails | 16.7 | 3.3 | No |
| The share's leaves | 2.6 | 0.5 | No |
| The share's records | 2.8 | 2.2 | An edge prefers one holder for each half |
| **All that searches need** | **35.1, and now 33.5** | | |
| History, earlier versions and the log tree, which only monitoring reads | 12.3 | 0.2 | They are read from the disk |

In the wave the heap is the same, since no sweep empties a sealed log's. The old log's history then takes 3.1 GB of cache if it can get it, and its earlier versions and log tree 1.1.

## Making the model fail for the right reason

Our first run, at a 64th of `200.toml`, missed half of its lookups from 70% on. That looked like success, but it was wrong. Each server used its whole eighth of a core, and read only 1,000 to 6,000 pages a second (all rates here are times 64).
A server's work for each epoch and each peer does not shrink. So each node now gets a tenth of a core beyond its share. The model had also added its fixed 96 MiB to the setting `memory`, which made every budget half as large again. Now only the machine gets a fixed part, of 48 MiB.

We then ran 0.6.1 without `AvoidFaults`, as at full size, from 80% moved:

| Moved | Cache, GB | Disk reads a second | Lookup p50 | Head's age | Monitoring finished, of 20 a second |
| --- | ---: | ---: | ---: | ---: | ---: |
| 80%, at rest | 7.2 | 7,000 | 3 ms | 1.0 s | 20 |
| 82 to 94% | 6.3, falling to 5.6 | **20,000 to 23,700, which is the disks' limit** | 28 to 209 ms | 1.8 to 7.1 s | 2 to 21 |

So it fails at the same point and for the same cause, and monitoring suffers first, as it did. **It fails more gently.** It missed 695 of 590,000 lookups and not a quarter, because a model's server has processor time to spare while its faults wait. We stopped it at 94%.

## What the cache held

`fincore` on two servers in that trouble showed something that we had not expected.

| Files of the old log | Size, GB | Cached |
| --- | ---: | ---: |
| The share's leaves, each page of which is wanted about every 20 s | 2.5 | 64% |
| Records, most pages of which are wanted less than once in five minutes | 2.7 | 68% |

By calculation, a third of the leaves missing is about 16,000 of the 22,000 reads. The cache was large enough for all the leaves twice over. But views are mapped with `MADV_RANDOM`, so Linux does not count their reads as use, and evicts pages in the order in which they came.
Each miss then pushes out another page, which is why the trouble feeds itself. [Replicas had met the same thing](page-cache.md).

| Option | Outcome |
| --- | --- |
| Map leaves without `MADV_RANDOM` | Not built. One fault would read 8 MB on our machines. |
| `mlock` | Not built. It needs a privilege, and turns a shortage into a crash. |
| Read the leaves through again every few seconds | Not built. A server that cannot hold them would read its disk without end. |
| Every 30 s, mark as used those pages of leaves that are cached | Built, in the commit "Have Linux keep a growing log's leaves in its cache", and removed. `MADV_POPULATE_READ` counts as use whatever the mapping's advice is, and `mincore` keeps it from reading anything. It saved only a tenth of the reads. |
| **Mark one cached read in sixteen as used, while Linux is evicting** | Chosen (`host.sampleUse`). It was built beside this work, gains about as much, and covers every kind of file. We did not run the two together. |

## What each change gains

We ran the shared layout again, with four variants on four servers each, so that all had the same noise. All had the new waits for pages, but not the sampled marks. These are means from 82 to 87% moved.

| Variant | Heap with the model's fixed part, GB | Cache, GB | Disk reads a second | Old log's leaves cached, on one server |
| --- | ---: | ---: | ---: | ---: |
| Neither | 10.7 | 4.6 | 22,500, at the limit | 62% |
| Favoured leaves | 10.7 | 4.6 | 20,400, at the limit | 77% |
| **A third of the room for garbage** | 8.4 | 6.9 | **13,100** | 78% |
| Both | 8.3 | 7.0 | 11,800 | 100% |

The processor time was the same in all four, to within 3%. **We had guessed that keeping the leaves would remove most of the reads, and it did not.** With every leaf cached, 11,800 remained, which we take for monitoring's and the records'.

That run was worse than 0.6.1's, and by 88% it missed three quarters of its lookups, many as `behind`. Its heaps were 1.5 GB larger too. We do not know why: half of its servers were at their disks' limit, the machine's load was 270 and the generator lagged by up to 1.4 s. We made no run of the shared layout with every server mended, and at over half of the disks' limit it could not have had a quarter to spare.

The collector's room costs little. In `BenchmarkMachine` at a 32nd, a collection took 3.4 ms of processor time, so about 0.11 s at full size. The store makes 100 MB of garbage a second. If requests make as much again, the smaller room costs 0.02 cores more.

## What we did not change

**Sweeping less often costs more memory than it is worth.** These are from `BenchmarkMachine -bits 3 -servers 16 -rate 40000 -entries 600`, with the log tree cut to a 64th, and scaled to one whole server. Applying took 1.0 to 1.2 cores in each.

| `memory` of a shared server, about | Fresh heap of both logs, GB | Sweeps, cores | Written, MB/s, tmpfs included |
| --- | ---: | ---: | ---: |
| 8 GiB | 1.6 | 0.68 | 390 |
| 11 GiB, as it was, in two runs | 2.5 | 0.47, 0.40 | 220, 225 |
| 20 GiB | 3.7 | 0.25 | 105 |

So a gigabyte is worth about a fifth of a core either way, and the setting already offers that trade.

| Candidate | Why not |
| --- | --- |
| A shorter mirrored leaf | 68 of its 78 bytes are the key, the commitment and the entry. A proof of absence may show any leaf's key and commitment. |
| Drop the old log's records once they have moved | Half of all lookups come from phones that must still see the tombstone. |
| A sweep's two copies of one shard | They are 60 MB. |
| Leave the two hashes that only history needs out of a mirrored fresh leaf | It would save 0.3 GB by calculation. But 0.6.1 checks them in the tails, so it needs a new format. |
| Divide the fresh heap between the logs by their sizes | It would save 15% of the sweeps by calculation, which is 0.07 cores. |
| Sweep a sealed log's heap away | It frees 1.3 GB, but rewrites 20 GB just when the wave needs the processors. |

## The layout

| Layout | What searches need of 33 GB | Outcome |
| --- | ---: | --- |
| 16 shared servers | 33.5 | No number of them has a quarter to spare, since the leaves and the heap alone are 28 GB. |
| The same without tmpfs | 33.5 | Not run. Its files are 43 GB, and a machine has 34. The old log alone has 37 GB on one of 14 servers. Sweeps would also write 220 MB/s to the disk. |
| **14 servers for the old log, and 9 for the new** | **26.5 and 12.5** | `deploy/fleet/256.toml` |

We modelled the last with 8 servers for the new log, and a larger `memory` on those, from 80% moved until half of the sleepers had closed. It had the smaller room for garbage, but no favoured leaves, and no change to the waits for pages.
It missed no lookup and no update in 340 s, and 24 other operations, of which those that we read were syncs that the model's small memory for requests refuses. The median lookup took 3 to 13 ms, and heads were never over 1.3 s old.

| A server of the old log | Heap with the model's fixed part, GB | Mirror | Cache | Disk reads a second |
| --- | ---: | ---: | ---: | ---: |
| At the end of the move | 5.2 | 17.7 | 9.2, and not yet full | 500 |
| In the wave | 6.1 to 6.7 | 17.8 | 11.1 to 11.6 | 6,000 to 11,500 |

Its data folder had up to 20.5 GB, of a first volume with 25.65. That is what sets the number at 14, and it needs no second volume.

We then ran `256.toml` itself with all of the changes, from 80% moved to the end of the story. It had no violation, and missed none of 1.5 million lookups and no update. It refused 38 syncs for that reason. All 31,250 sleepers closed, in about 240 s.
Lookups had a p99 of 30 ms, and of 147 in the worst ten seconds. The old log's servers read 300 to 600 pages a second in the move, and 5,000 to 10,000 in the wave. For the first two minutes heads were 1.7 to 3.1 s old, which we put down to other work on the same disk, without proof.
No model run had a fault in it, or the first 80% of the move under load.

**The processors are calculated, since the model cannot tell.** With all their fixed costs, its servers used 6 to 8.7 cores in the move, where they will have 8. At full size a request cost about 250 µs with the tunnels, and following both logs 1.4 cores on each server.
So the old log's servers should use 63 of 112 cores at the start. The new log's should use at most 55 of 72 at the end, which is why we added a ninth. This layout has 56 cores more than `200.toml`, because [each log's processors idle while the other has the load](shared-lookup-servers.md).

## Foreseeing it

`migrate start` now adds up the heap's bound, 81 bytes for each leaf and the share's records, and compares that with the machine's memory or the container's limit.
For 0.6.1's servers at full size that gives 35.2 GB of 33, and the sum passes 33 at about three quarters moved. The model's trouble had begun by 80%, and the real one at 84%.

| Rule | Why |
| --- | --- |
| Refuse if the heap and tmpfs alone do not fit | The server would be killed. |
| Do not refuse a server that already lacks a third as large a part of its files | Its operator has sized it to search from its disk. At first any lack at all was enough, and a reviewer showed that less memory could so lift a refusal. |
| Otherwise refuse at over 2,000 new reads a second | There is no flag to overrule a refusal, so a quiet cluster needs some way to finish. The estimate is the missing part of the files, times the searches and moved labels in a second. For that run it gives 14,000, and we saw 52 MB/s on each server. |

With the smaller heap, the servers of `200.toml` would need 33.6 GB, and are still refused. In the model the command gave 36.5 GB as both their need and their memory, which there includes the fixed 48 MiB. So it passed them, and they then read their disks 12,000 times a second. The estimate leaves out monitoring's reads, and is too kind near the line. For the old log's own servers it gave up to 27.3 GB, and they read almost nothing.

It does not see other programs on a machine, and a later rise of `--rate` is not checked. It takes the searches' rate as the mean since the server started. It passes over servers of 0.6.1, which do not report their memory, so its test has that run's figures and not that release.
