# Deltas: merges that leave the base alone

## The problem

A merge rewrote a whole partition of 430 MB to add about 20,000 writes to it. That was 28 to 31 kB written for each
write of a move, against a target of 4, and with a fixed budget an import's cost grew with the square of its size.
The next full-size move has to run on machines of 2 cores, 8 GB of memory and 24 GB of disk, where the files
already take 19 GB. So we could not trade much disk for it, and could not count on the page cache.

## How we measured

`BenchmarkReplica` takes full-size partitions through a move, with 24 MiB of budget for each, as on those machines.
`BenchmarkDelta` shows what one merge holds. Unless we say otherwise, a figure is one run on a shared 32-core EPYC
under a load of 20 to 40. Bytes repeated to within 3%. Trust times only where they differ twofold.

## Our own files, or Pebble

With `-partitions 8 -budget 24`:

| | Bytes written for a write | Processor, µs a write | Peak files, over those before the move |
| --- | ---: | ---: | ---: |
| Rewrite the partition (7707804) | 31,000 | | |
| Pebble, with records, leaves and spans but no nodes of the tree (025e9d9) | 2,400, and 440 of journal | 45 | 1.20 |
| Pebble, with the nodes on each leaf's path read and written (455741e, `-nodes`) | 10,400, and 440 of journal | 159 | 1.20 |
| **Deltas** (01f64ae) | 4,030, journal included | 61 | 1.30 |

Both Pebble rows flatter it. They hash nothing and keep no journal, and Pebble had 1 GiB of block cache on top of the
budget. We tuned nothing else but to turn off its log and compression and add Bloom filters. The first row cannot serve a proof, and is there as a floor.
The second is the fair one. Each write changes about ten nodes that are spread evenly over the keys, which is the worst
case for a sorted store, and each is a search where ours is an offset. Pebble does need less spare disk.
Its reads were [already ten times slower](storage-layout.md#label-records), and erasure would wait on its compactions.

On a quiet machine, with 4 partitions, alternately and three runs each:

| | 179de79 | Deltas (2a63d0c) |
| --- | ---: | ---: |
| Bytes written for a write | 29,000 to 29,800 | 4,324 to 4,330 |
| Epoch applied and synced, p50, ms | 7.2 to 8.0 | 9.6 to 9.9 |
| The same, p99 | 659 to 725 | 25 to 27 |
| Processor time of the whole run, building the past included, s | 138 to 185 | 128 to 140 |

So an epoch costs about 30% more, for prefetching and for searching more files, and the processor time that we save is small.
With 28 partitions a write cost 3,950 bytes. That move starts from fresh bases and ends with dead bytes still on disk.
A log that ran at that rate for ever would pay more, by our arithmetic about 4.5 to 5 kB. We did not measure that.

## The design

The tree already copied changed nodes to memory, with references down into the base. A delta is that memory written out,
so a path follows references and never searches for its file. A label's delta has only the pieces that it gained.
The base's format did not change, so there is no migration.

- **Erasure rewrites the base.** A delta that held an erasure would have to tell a later start, or a clone, that a
  lower file still has the value. Keeping erasures out of deltas left the purge as it was.
- **There is no list of files.** A merge commits with one rename, at the depth that it replaces. Deltas that a crash
  leaves above it are of no greater size, and that marks them as litter.
- **Clones copy the stack**, since the journal no longer reaches back to the base. The donor says how many layers lie
  on each, so a copy notices if a merge took in the rest meanwhile.

## When to rewrite a base

| Step | Bytes written for a write |
| --- | ---: |
| When the store's deltas pass a sixth of its bases. Deltas merge in fours. | 6,100 |
| When their tree nodes, the only part that leaves dead bytes, pass an eighth of the files (c0885b1) | 5,280 |
| Deltas merge only when there are seven (4d237f8) | 5,660 |
| Buckets are patched, and a base may carry its own size in deltas, not half of it (6c5dc5b) | 4,030 |

The limit is on the whole store because partitions fill at the same pace. With a limit for each, all would peak at once.

**Wrong guesses.**

- We expected the first row to be near 5 kB, having reckoned 800 bytes of nodes for a write. It was 970, and half of that was old leaves in
  copied buckets. A patch holds only the new leaves. It took the nodes to 720 bytes, and a write's memory from 1,660 to 1,430.
- We expected the rule for merging deltas with each other to matter. In an import, merging them in twos, in fours, or only
  when there were seven gave 7,220 to 7,620 bytes a label. We kept the simplest, and expected it to write less in a move. It wrote 7% more.
  We did not try the other rules again once buckets were patched.
- At first only a merge for memory's sake looked at the dead bytes. With a large budget it is the journal that calls for
  merges, so the limit would never have applied. We found that by reading, and it now has a test (2a63d0c).

## Imports

`keyferry import` into one replica with a `memory` of 256 MiB, by the kernel's count of that process's writes:

| Labels | 179de79 | b174022 |
| ---: | ---: | ---: |
| 200,000 | 185 MB | 156 MB |
| 2,000,000 | 18,200 MB, 572 s | 5,860 MB, 141 s |

The later build also has a faster VRF, so the times do not isolate this change. Ten times the labels still wrote 38 times
the bytes, because the small import is nearly all journal. `BenchmarkImport` goes on from there: each further factor of ten
added 4 to 5 kB to a label's cost ([the table](figures-from-the-readmes.md#a-replicas-store)). That is n log n, and not the straight line that we were after.
Our first test of it allowed half as much again for four times the labels, measured 1.7 times, and now allows twice.

## Page faults

With the files far larger than the cache, each write faults on a page of the tree. Go does not see a page fault as blocking, so
a replica with two cores has two reads in flight at most, and does nothing else meanwhile. `BenchmarkColdApply`, two runs:

| µs a write | As before | Asking for a slice's pages first, with `MADV_WILLNEED` |
| --- | ---: | ---: |
| Files cached | 12, 16 | 16, 24 |
| Small subtrees and fronts evicted | 273, 190 | 41, 45 |

At 4,000 writes a second the first column would take most of a core in waiting. We first prefetched only when the files exceeded
half of the machine's memory. But two replicas on one machine each take that half for their own, so now it is always done (01f64ae).
The benchmark evicts pages by hand. We did not run a replica on a machine that was really short of memory.

## What is left

- **Disk for each version got worse.** A base still takes 426 bytes beyond the value, and a replica's own log tree about 90. Dead
  bytes now add up to 80 more, and stay when the log goes quiet. The aim of 450 in all needs the log tree shared out among a cell.
- A rewrite copies 430 MB to free about 100. Keeping the nodes in a file of their own would free the same for a fifth of that, but
  changes the base's format. We did not build it.
- Every erasure still rewrites its partition.
