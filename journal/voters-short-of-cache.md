# Voters that are short of cache

## The problem

[On 127 cores](the-story-on-127-cores.md), voters moved 7,000 labels a second on the new store, and 17,600 on the old. Each machine had one core, 4 GB and a voter of each log.
It read 20 to 120 MB/s, which is 30 to 170 kB for each label that it moved. On tmpfs the two stores had cost the same.

## Reproducing it

`BenchmarkVoters` has both stores of such a machine, with 4 of its 26 partitions, each of full size. It moves labels in order of rank from 64% on, with a twelfth as many updates,
while the stores sweep and scrub. It has no VRF and no network. We ran it on one core of a crowded virtual AMD EPYC, on ext4 with a `read_ahead_kb` of 8192, with a heap of 300 MiB.
A control group of 600 MiB stands for a machine with about 1.9 GB of page cache, and one of 450 MiB for about 0.9 GB. Each run starts with a cold cache.

```sh
go test ./internal/store -run xxx -bench Voters -benchtime 1x -budget 30 -folder DIR -epochs 768  # then copy DIR for each run
GOMAXPROCS=1 GOGC=400 GOMEMLIMIT=300MiB go test ./internal/store -run xxx -bench Voters -benchtime 1x -budget 30 -folder COPY -epochs 300
```

In 450 MiB a label read 31 kB. `perf record -g -e block:block_bio_queue` showed who read it.

| kB read for each label, in 450 MiB | Before | After |
| --- | ---: | ---: |
| Faults, with all that the system read around them | 20 | 0.2 |
| Epochs that ask for their leaves' pages | 7.8 | 9.3 |
| Sweeps | 2.1 | 2.6 |
| Scans of fronts | 1.0 | 0.9 |
| The scrub's asking | 0.8 | 0.2 |

**The cause was a guess.** A replica took half of the machine's memory to be its cache. While a partition's hot files fitted its share of that, it neither asked for pages nor told the system that its reads
were random. The new log's files always fitted. So did each old partition's file of leaves at a start, since that was judged before the fronts had been counted. But both voters' heaps and files
shared the machine. Each miss then read up to 8 MB, which evicted more pages and caused more misses.

The scrub added two faults. It mapped each shard a second time with no advice at all. And it asked for a shard's 100 MB of history at once, without letting go of the only processor, long before it read any.

With nothing cached, the floor is one page of the system's for each of the old log's leaves, and one reading of each front: about 5 kB and 1.1 reads for a label.
We now make 1.5 reads, since the new log's leaves miss too. An epoch's read takes 1.6 pages, since a page of leaves is not aligned.

## What we changed

- Every mapping is random from the start. Only a lookup server's tree whose files fit its stated memory takes that back.
- A replica's epoch always asks for its pages, and joins neighbouring ones in one call.
- The scrub asks for 64 blocks of history at a time. A request of over a megabyte lets other tasks have the processor.
- Reading around faults used to warm a replica's cache. It now reads its hot files once after a start, if they seem to fit. We did not time that.

| For each label | Before | After |
| --- | ---: | ---: |
| Read in 450 MiB, kB | 30 to 34 | 13 to 14 |
| The same with the old code told that nothing fits, which is most of the first two changes | 16 | |
| Read in 600 MiB, kB | 12 | 8.5 |
| Written, kB | 6 | 6 |
| Calls of `madvise`; of any kind | 5.2; 5.5 | 4.1; 4.4 |
| **Time in 450 MiB with reads capped at 60 MB/s, three alternate runs, µs** | **593, 497, 539** | **244, 254, 240** |
| The same with no cap, one pair | 190 | 144 |
| Time with ample memory, two pairs | 109, 129 | 126, 114 |

So the gain is 2.2 times where the disk is the limit, and we were looking for 2.5. We chose that cap, and did not know the real disks' speed. **Only separate machines can show whether the whole regression is gone.**

It has one cost that we did not measure. By our reading of Linux, it does not count the use of a page through a random mapping. So other reads can evict a replica's popular pages, which then take one more fault each.

## What did not help

| Tried | Outcome |
| --- | --- |
| Evicting the journal's older segments from the cache | 8.6 kB against 8.4 in 600 MiB, and 7.0 against 7.2 in 700. Not kept. |
| A heap of 245 MiB, to leave more cache | 8 to 12% fewer bytes read, and 12 to 28% more time in Go. Not kept. |
| Advising each mapping in package `tree` | The tests' disks map pieces of the heap. The advice split that into more than 65,530 areas, and the runtime died. Only a real file's mapping is now advised. |

We expected needless `madvise` on cached pages to matter. Most of its time was starting reads and reclaiming memory.
Our first version also stopped a lookup server that fits its cache from reading around faults after `Open`. A benchmark showed that ten minutes later, and a test now would.

## A lookup server with pages of 2.4 times its memory

**This still misses its target**, which is half of the rate from memory. We ran a thirty-second of `BenchmarkLarge` in 512 MiB on one core. The machine's noise was about a third.

| | Searches a second | p99, ms |
| --- | ---: | ---: |
| From memory | 50,000 | 0.07 |
| As it is | 2,800 to 5,500 | 0.7 to 3.4 |
| With four of Go's processors on that core | 9,000 to 11,000 | 1.7 to 2.1 |
| Waiting in `MADV_POPULATE_READ`, with eight searchers | 4,400 to 5,900 | 0.8 to 1.6 |
| The same, handing the processor on at once by `runtime.entersyscallblock` | 4,800 to 9,200, about twice its neighbouring runs | 3 to 6 |
| The same, but only for a search that misses twice | 3,100 to 5,600 | 3 to 6 |

An ordinary system call gains nothing, since the runtime takes up to 10 ms to notice it. Handing on works, but needs two of the runtime's internals, and a guess from the clock at whether a page was cached.
A wrong guess would cost a change of threads on servers that are short of processors, and the cautious form gains little. We committed that and removed it.

No way of waiting could reach half in the store alone. A search reads 15 kB, and the kernel takes 60 µs over that, where the search takes 20. A front or a record that lies in one page is no longer asked for, which saves a call and was not timed by itself.

## A repair

A partition of 900,000 versions had taken 54 s, or 60 µs a version. `BenchmarkCopy` has no network and no disk.

| µs of one core for a version, in three alternate runs | Before | After |
| --- | ---: | ---: |
| The donor reads it | 2.1 to 2.7 | 1.6 to 1.9 |
| The replica hashes and writes it | 4.1 to 4.7 | 4.3 to 5.5 |
| It checks the new files | 5.9 to 6.6 | 5.4 to 6.1 |

Both sides read the clock for each leaf, and now do for one in 16. **The total is the same within the noise.** Nearly two thirds of it is hashing the history, once to write it and once to check it.
Skipping the second would save a third of the replica's time, but a copy would no longer have passed the check of `fsck`, so we kept it.
The real machine also shared its core with another voter and a tunnel, and its donors were reading around faults. We did not isolate those.

## Does the heap grow?

[The growth drill](building-the-grown-log.md) had found 17 and 127 bytes for each further version. We took a heap profile every minute for 18 minutes, from about 310,000 versions to 650,000.
The cluster and its generator had two cores, and were overloaded throughout.

| Live heap in MB, over the first six minutes and the last six | Replica | Lookup server |
| --- | ---: | ---: |
| Fresh leaves and fronts, which the budget bounds | 63 to 88; 81 to 83 | 39 to 71; 60 to 67 |
| Verified tokens, which have a share of their own | 0; 0 | 25 to 30; 24 to 36 |
| All else, but for the scrub and the tops | 9 to 17; 10 to 14 | 40 to 55; 34 to 59 |

**We found nothing that grows.** The earlier slopes came to 4.5 and 34 MB, which is within the swing of the fresh heap between sweeps and the size of the tokens' cache.
That does not show the target of one byte, which here would be 0.3 MB. It would take tens of millions of versions.
