# Building the grown log

## The problem

We want one run with 2 billion real versions in three copies, on at most 256 server cores. Machines have at most 8 GiB, and volumes of 25.8 and 8.6 GB.
Every core is paid for while the past is built, so that should take under 25 minutes. The builder applied each partition's epochs in memory, at a gigabyte for 780,000 versions. It would have needed ten for each core.

**That run has not been made.** All times here are single runs on a crowded virtual AMD EPYC with AVX-512.

## The past

The 18 months keep their five versions an account, and end with a week at 3,000 updates a second. The week follows the load's Zipf law, with the same ranks, since that is what the load would have left.
We cap an account at one update a minute. With no cap, the first would have one in every epoch.

So popular labels have the longest ladders. At a small scale a lookup took 14 kB, against 3 kB with no such week. The design's sizing assumed 8 kB, for an average label. **The full-size run may well miss its target for that reason.**

## The builder

| Option | Verdict |
| --- | --- |
| Each machine proves the labels of its own partitions, and only leaves travel | Not built. The slowest machine sets the pace, and machines differ by two to three times. The generators' cores would idle. |
| **Any machine proves any labels, and sends each label and leaf to its partition's builder** | Kept. It sends about 390 bytes a version, beside the 1,000 that copying to two more cells takes. |
| A builder maps a partition's scratch file, and sorts an index | Not built. It reads gigabytes at random, on disks that read 8 MB around a fault. |
| **A builder deals items into files of 40 MB by their leading bits, and sorts one at a time** | Chosen. |

A label's whole history is one item. A rung stays on a ladder until the versions reach it, so one write of all versions brings the same proofs as any series of live ones.
The files are written in one pass, and the changes of a partition's root are then read back from its history. `live_test.go` requires the roots and digests of live epochs, for a grown past too.

In the week, every entry changes every partition. A job of 65,536 entries would hold 33 million changes, so it now asks for two million at a time.

| Two partitions of 512, with 7.86 million versions and all 47.3 million heads, on two cores | |
| --- | --- |
| Proving, in P-256 | 205 s, or 49 µs of one core for a version |
| Sorting, hashing and writing | 40 s, or 8.7 µs. The old builder took about 29, on small partitions. |
| The log tree | 18 s |
| Most anonymous memory | 0.9 GB |
| Bytes a version: hot files; history; earlier versions | 123; 120; 243 |

That is 344 bytes beyond a value of 141, **over the target of 330**, and before tables, which the builder has written since and which take up to 27 more. A partition is 2 GB, and a copy 1 TB.

On 441 cores, proving would take four minutes at that speed, and eight on machines half as fast. Each replica's machine then sends 17 GB in four streams, where one stream has been seen to carry 30 MB/s.
We expect 12 to 20 minutes in all. That is a calculation.

## The shape

A search gathers paths from the whole cell, and calls between machines cost more than their bytes. So cells should be narrow, and we chose 40 machines of two cores over 80 of one. With 256 partitions the fullest would hold
seven of 4 GB. With 512 it holds 13 of 2 GB, which with the log tree is 28 GB. That needs both volumes.

| A second folder | Verdict |
| --- | --- |
| A setting, as lookup servers have | Not built. `fsck` and `recover` take a bare folder, and would each need a flag. |
| History on the second volume | Not built. It fits only one ratio of volumes. |
| **A link named `overflow` in the data folder, and each new shard's file placed by free room** | Chosen. |

Manifests, the journal and the log tree stay in the first folder, so each commit is still one rename there, and a sync covers both. The only file that the wrapper removes by itself is one whose name is about to be used in the other
folder, which a single folder would have overwritten. A test cuts the power at each sync of either. The simulation and the faults drill have no second folder.

No generator has room for a mirror of such a past, so devices are made on the voters. One took 0.2 to 0.35 s of a core in the rehearsals, against 11 ms in the usual past. The usual 381,000 would take four to eight minutes.

`grown-small.toml` passed through `run.sh` on eleven addresses, with stages of 10 to 50 s. A replica's machine was emptied and a cell widened in the last. It had no violation and no miss. A first rehearsal failed after its drill,
because the bare exchange called the added machine, which runs no script.

## The growth drill

It has not run at 3,000 updates a second. We had five cores, so we offered 1,200 to one replica of 256 MiB and one lookup server. They saved about 950, and refused the rest for lack of memory for requests.

| From 100,000 versions to 525,000, in three rewrites | Replica | Lookup server | Target |
| --- | ---: | ---: | ---: |
| Memory for a further version, bytes | **17 ± 6** | **127 ± 16** | 1 |
| Disk beyond its value | 286 | 277 | 330 |
| Written | 1,987 | 2,777 | 5,000 |
| Restart, s | 1.1 | 0.9 | 15 |

**This does not show a flat heap.** The slopes amount to 4.5 and 34 MB, which caches that were still filling could explain, but we did not establish that. Resolving one byte would take tens of millions of versions.
The other figures flatter a large log. Its files are far larger beside its budget, so it writes more. And here dozens of leaves share each entry in a partition, so history is cheaper.

We first shrank `memory` to 96 MiB, to hurry the rewrites. That also shrinks the memory for requests, so 60% of the updates were refused and the drill ran out of patience.

## 4,000 labels of 3,550 versions

```sh
keyferry-fleet drill stages --versions 3550 --scale 0.0001 --heads 4730400 --lookups 400 --updates 10 --stages 100000:60s \
    --monitors 5 --monitor-turn 20s --cells 1 --replicas 2 --sequencers 1 --lookup-servers 0
```

The 14.2 million versions were built in 209 s on five cores, and took 7.69 GB, or about 385 bytes beyond each value and the log tree. A lookup took 19 kB. A daily device had missed 6.9 versions, and took 130 kB.
There was no violation, and all 4,055 labels were checked.

**It missed 23% of its lookups,** all in the first half minute. Other work took the same cores, at a load average near 290, and servers and generator got 1.3 cores together. So its waits say nothing,
and we cannot rule out a cause of our own. It needs a quiet machine.
