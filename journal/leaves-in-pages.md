# Leaves in pages

## The problem

A lookup server keeps every leaf in its heap, at about 90 bytes each. At 3,000 updates a second it fills within hours,
and a restart copies everything from its peers. A replica's `prefix` has no such heap, but takes over 200 bytes of disk for a
leaf, and a partition ends at 15 million. We want one store for both roles, with a heap of fixed size.

There were two candidates: `prefix` as it is, under the page cache, and a new tree with leaves in pages. We built the
second as `internal/store/tree`, and measured both beside the lookup server's `present`.

## The choice

**The paged tree.** With ample memory its search costs under half of `prefix`'s, and a tenth to a third more than
`present`'s. With short memory it costs under half of `prefix`'s, and waits a third as long. It loses in two places, which
[the next step](#what-the-next-step-needs) must mend or design around:

- A key at 25 distinguished entries costs five times what it does in `prefix`.
- A server that mirrors 2 billion leaves under 3 GB of heap would write 60 kB for each new leaf.

## How we measured

`BenchmarkTrees` in `internal/store/present` gives all three stores the same **filler leaves**, which belong to no label.
Five sixths came over 18 months, and the rest at 3,000 a second. A search is the tree's part alone: four keys that exist and
two that do not, at the frontier's entries, for an edge server that holds tops. Each search's last leaves are checked, and a
checksum of 100 searches' paths was the same in all stores at each size that they shared.

The machine was a virtual AMD EPYC of 32 cores, with a load average of 65 to 300 from other work. Times are the
processor's, and **runs of one program differ by up to 80%**, so the table has every run. The stores took turns.

The three would not fit the disk together at 240 million leaves. So the comparison has 32 of that tree's 256 partitions,
which is 30 million leaves at their true depth.

| With ample memory | `tree` | `prefix` | `present` |
| --- | --- | --- | --- |
| A search, keys drawn evenly, µs | 44, 39, 57 | 128, 125, 94 | 33, 41, 40 |
| The same by a Zipf law | 39, 46, 48 | 94, 147, 93 | 54, 30, 34 |
| Its p99 while 37 to 39 MB/s is rewritten, µs | 105, 93, 111 | 188, 192, 164 | 127, 129, 85, with no files |
| An applied leaf, µs | 18, 17, 17 | 29, 34, 27 | 11, 10, 13 |
| A key at any one entry, µs | 36, 49, 60 | 115, 153, 138 | |
| A key at 25 distinguished entries, µs | **693, 725, 853** | 135, 176, 130 | |
| Disk for a leaf that searches read, bytes | 88 | 113 | |
| The same with history | 182 | 219 | |
| Heap for a leaf that is in no file yet, bytes | 640 | 1,770 | 170 to 370, for a recent one |
| Heap for any other leaf, bytes | 0.2 | 0 | 90 |

| In a memory cgroup of 1,280 MiB | `tree` | `prefix` |
| --- | --- | --- |
| A search, keys drawn evenly, µs | 289, 334, 260 | 608, 657, 721 |
| Its median wait, ms | 0.39, 0.41, 0.41 | 1.3, 1.3, 1.4 |
| Its p99, ms | 1.4, 1.8, 1.5 | 4.1, 4.3, 5.6 |
| Its p99 while about 30 MB/s is rewritten, ms | 5.0, 3.6, 4.5 | 17, 11, 14 |
| An applied leaf, µs | 31, 32, 36 | 63, 73, 63 |

`present` cannot run there. Both others read about 35 kB for a search, but the tree asks for its pages together.
**Short memory makes the tree's part of a search six times dearer.** With about 100 µs for the rest of a lookup, that
would be 37% of the rate from memory, and we wanted half.

Three things qualify those tables.

- `prefix` as replicas run it took **30 ms and read 44 MB for each search** in the cgroup, since this disk reads 8 MB
  around a fault. The table gives it `MADV_RANDOM`, which replicas lack.
- `prefix` does not skip the levels that an edge server holds. A cache of its upper levels would narrow the gap with ample
  memory, and we did not build one. It would change neither its disk nor its reads of lower nodes.
- The tree's rows, but for those of earlier entries, are from before a fresh leaf gained 64 bytes for history. After that,
  three runs took 48, 52 and 43 µs for a search, and `prefix` with no unmerged changes took 79, 104 and 74.

### The whole tree

These are single runs of the tree alone, with a budget of 12 MiB for each partition.

| 240 million leaves with no history, grown to 255 million, on two cores | |
| --- | --- |
| Files | 21 to 23 GB, or 88 to 90 bytes a leaf |
| Heap after 7.5 and after 15 million more leaves | 2,890 and 2,897 MB, with up to 4.8 million fresh. The index was 0.2 bytes a leaf. |
| An applied leaf; its share of sweeps and saves | 17 µs; 9 µs and 2,477 bytes written |
| A search with ample memory | 63 µs, and 58 by the Zipf law |
| Its p99 and p99.9 | 141 and 200 µs; while 36 MB/s was rewritten, 152 µs and 3.2 ms |
| A search in a cgroup of 8 GiB, heap included | 263 µs, and 47 kB read |
| Its p99 and p99.9 | 1.5 and 5.6 ms; while 28 MB/s was rewritten, 3.8 and 22 ms |
| A restart with its files evicted, and 4.7 million fresh leaves | 8.9 s, 14 s of processor time, and 2.6 GB read |
| The same with none | 1.4 s |

After that restart the heap was 3,500 MB, which is a twelfth over the budget, so the first `Apply` would wait for sweeps.
We have not found why loading takes more. The benchmark hung there, since it applied an epoch from within a sweep, and we
ran its last step again with 16 MiB for each partition.

| Other shapes, on two to four partitions | Disk for a leaf | Heap for a fresh leaf | Written for a leaf | Applying; sweeping, µs |
| --- | ---: | ---: | ---: | --- |
| With history, and no two old leaves in one entry | 216 | 730 to 870 | 3,900 | 19; 22 |
| A move's 40,000 leaves a second, as its pages split | 91 to 105 | 1,100 to 1,500 | 5,500 | 14; 27 |
| As deep as 2 billion leaves | 85 | 2,000 to 2,400 | **59,800** | 32; 154 |

At the last depth a search took 54 µs. Fronts of 400 bytes, at 156,000 a partition, took 423 bytes of disk, and 4 to 5 µs
by the clock to read or to write. With 12 MiB of their own, sweeps wrote 1,400 bytes for each write, beside its 429 in the tail.

## Decisions within it

| We chose | Over | Because |
| --- | --- | --- |
| Every upper value in the hot file, and only changed nodes in the heap | 22 levels always in the heap | A tree with no fresh leaves has 1 MB of heap and opens in a second. One budget covers all. It costs 7 bytes of disk a leaf. |
| Synced tails, whose lengths are in the manifest | Unsynced ones, with the feed to fill gaps | A sweep comes round in about an hour, and a journal reaches back three minutes. A listed length also tells damage from a torn write. |
| Blocks of history that are appended once, with the open ones in the hot file | Runs that merge | A sweep at 2 billion leaves adds about ten changes to a tile of 128 slots, so runs would be nearly all first values, or would need merges. |
| Fronts under the tree's manifest | A store of their own | One rename commits both, and the sweep, the budget and the fault tests are written once. |
| Bytes that depend only on the leaves | | `Check` is then the builder with a comparison for its output. It also tests the sweep's copying against hashing. |

We did not build or time the second column.

## Why it is safe

- **Only a manifest's rename changes what a restart finds.** Each byte and name that it lists is synced before. Old files
  go after the folder is synced. `Open` syncs the folder before it removes litter, since a killed process may have left a rename that a power cut would undo.
- **Only settled entries reach the disk,** and the caller settles only signed heads.
- **A dropped value is never served.** The horizon rises before anything is dropped, and a reader checks it after reading.
  A save pins its horizon, so epochs that come during a sweep do not drop what it is copying.
- **Damage is not copied under a new checksum.** A sweep verifies each piece that it reads, and requires the old root of the new files.
- **An erasure survives a restart.** Its mark is in the tail, and makes the shard due until the old files are gone.

Seeds draw the log, clustered keys, the shape, power cuts, kills, failed operations, full disks and flipped bits. We then
took out twelve guards, one at a time. The seeds caught ten. They missed the sync in `Open`, and the check of a block's
range, so each of those now has a test of its own.

## What we guessed wrongly

- We expected 250 bytes of heap for a fresh leaf, beside a top of fixed size. A changed node keeps its whole series there,
  at 40 bytes for each frontier entry in which it changed. In a deep tree few fresh leaves share those nodes, so the
  budget holds 1.4 million leaves at 2 billion, where we had planned on 8. Free lists by size may waste more. We did not measure that part.
- We expected 74 to 82 bytes of disk for a leaf, and 5 µs to apply one. The prototype had neither the upper levels in its files nor their earlier values.
- The first `Open` compared a partition's root with the manifest's value by value. A shard that has had no leaf keeps
  values for entries that have since gone, so sound files counted as damaged. The seeds found that at once.

## Not measured

No server has run on it, in the simulator or outside. Nor have we measured: real labels and whole lookups; several readers at
once; `present` or `prefix` at the whole size; `past` beside the tiles; history or fronts from a cold disk; the cost of
`Run`'s syncs; or a young log in a move, whose shards all fall due every few seconds.

## What the next step needs

To put lookup servers on it:

1. **A `follow.Store` around it,** which owns the head and the log tree. `Confirm` compares `Reader.Roots` with the head, and then
   calls `Settle` with `kt.SearchEntries` of the head three before. It must store the log's identity, a head and the log tree
   up to `Settled` before it calls `Settle`, since a save may follow at once. After `Open` it replays from `Size`, and
   serves nothing until `Size` reaches `Settled` and the roots match. It calls `Save` before it stops.
2. **Loading** is `Build` for each partition, with `Fronts` and `History` for those of its share. For a reserved label
   outside its share, build that partition's fronts with only that label, and keep today's test of `Share.Has` before
   `AppendFront`, or other labels would read as absent. `Follow` is `present`'s `Record.follow` with the checks of `table.apply`.
   `Reader.Find` serves `Complete`. Give it all of a ladder's keys, so that their reads overlap.
3. **Distinguished entries need a table.** Keep `past`'s, which can be built from `AppendLeaves`, or add one to the cold
   file. Without it a sleeper costs five times what it does on a replica.
4. **Earlier entries have no top above the partitions.** `Paths` and `Roots` fit `cell.Holdings`, which joins 256 roots for
   each new entry, at one block for each shard. `past`'s first two tiers do that in two reads.
5. **A mirror of 2 billion leaves writes too much:** 180 MB/s at 3,000 updates a second. The bytes fall at least in proportion to
   the budget for each partition. So either hold few partitions and gather, or first shrink the heap: keep only a node's
   values since its file, and leave out the two hashes for history where there is none.
6. **Direct reads,** if short memory must reach half the rate. Profile the kernel's share first.
7. Set `Config.Cache` and `Config.Pace`, call `Check` as a scrub, and raise the limit on open files.

Voters also need earlier values and the digests, a copy of files between nodes, and adding or dropping a partition while
the tree is open. None of those is written.
