# The page cache

## The problem

At [full size](full-size.md), page faults were 12% of a replica. After [the new layout](label-fronts.md)
lookups read only two fifths of a file, which fits in memory, and we expected the faults to go.

`BenchmarkCache -versions 200000 -partitions 16` has 1.8 GB of files, of which lookups read 0.7. We ran it
in an emulated machine with Linux 6.12 and 1.3 GB of cache. The emulator is slow and its disk timed out
now and then, so trust the counts and no times. A lookup with nothing cached reads 18 pages.

| Disk reads for a lookup | After the start | After each of 16 merges | After a whole scrub |
| --- | ---: | ---: | ---: |
| The new layout alone (5975680), two runs | 7.0, 7.1 | 0.7 to 4.5 | 2.3 |
| Lookups' parts read twice | 0 | 0 to 1.7 | 1.2 |
| And pasts dropped after a merge | 0 | 0 | 2.4 |
| The same with 1.0 GB of cache, stopped after six merges | 1.4 | 0.9 to 3.6 | |
| Histories dropped too, with 1.0 GB | 0 | 0 | 2.7 |
| **Both dropped after a scrub too** (4dbae5f), two runs | 0 | 0 | 0 |
| With all the later steps below, with 1.3 GB and with 1.0 | 0 | 0 | 0 |

The second to fifth rows are one run each, of small edits that we did not commit.

## Why

The files are mapped with `MADV_RANDOM`, or each miss would read ahead, by 8 MB on our machines. As we
understand it, Linux then also stops counting reads through that mapping as use. So the cache was first in,
first out. Our own warm-up read the busiest parts first, and so had them evicted first.

A page that is read twice with `read` does go on the active list, so that is what we do, and we map it
while we are there. It was not enough. A merge reads one whole file and writes another, and that pressure
still pushed active pages out. So where the files cannot all fit, we drop the quiet parts as soon as a
merge or a scrub has passed.

| Not built | Why |
| --- | --- |
| No `MADV_RANDOM` on the busy parts | If they do not fit either, each miss reads megabytes. |
| `mlock` | It needs a privilege, and turns a shortage into a crash. |
| Ask `mincore` what the old file had cached, and copy that | One merge during a warm-up would leave a partition cold for good. |
| Always drop the quiet parts | A machine with room for them would read the disk for nothing. |

We chose a plain rule: memory is short if the files exceed half of the machine's. It does not see a container's limit.

## What full size then showed

Disk reads fell from 1,600 a second to 120 on a machine, and rose to 1,000 once merges began. We had
thought that only monitoring reads histories. But a device that takes over an account proves the versions
that it missed, at recent entries, and so reads the last page of many histories. A partition has 4,369
complete ones, and 4,096 of those are in the deepest level, which is under a quarter of their bytes.
That level now stays cached (b092768). We took this cause from the profile and that count, and did not isolate it.

A wave reads nearly every page of the histories, and each label once. So at the seal the fronts make
room, and the log tree and the histories are read in order (2dfe68a).

## Other steps

**The mover's scan** looked at every change in a partition to find the six labels that it wanted.
With 156,000 changes, over three runs each:

| Changes are kept | µs a scan |
| --- | ---: |
| In one list | 846 to 961 |
| In 256 linked lists, by rank | 96 to 122 |
| **In 256 slices of ranks** (91c2dfa) | 13 to 15 |

The linked lists missed the processor's cache at every link. The slices cost 10 bytes a changed label.

**The collector.** A replica with a `memory` of 3 GiB had 1.95 GB alive under a heap goal of 2.16, and spent
a tenth of its time collecting. Moving the changes off the Go heap would free no memory. A smaller budget
would mean more merges. So we raised the limit from three quarters of `memory` to 15/16 (74533cd).

**A path's waits for memory** were about half of its time. These are medians of 15 rounds in each of
two runs, over four full-size partitions, on a machine with a load of 65:

| µs a path | Written in pieces of 1 MiB | Of 2 MiB, which Linux maps as huge pages |
| --- | ---: | ---: |
| One at a time | 8.5, 9.9 | **8.0, 8.2** (9329b1b) |
| After walking six keys down together, to overlap their misses | 7.0, 8.4 | 6.3, 6.6 |
| Twelve keys | 7.0, 7.1 | 5.9, 6.1 |

We did not keep the walk. We reckoned it at 1.5% of a machine, and it holds six trees' locks at once.

## What is left

- **Merges still rewrite a whole partition.** `BenchmarkReplica -partitions 2 -budget 35 -period 100ms`
  wrote 28 kB for each write of a move, where 0.1.0 wrote 33, in one run each. Over half of that is
  histories and pasts that have not changed. They would need files of their own.
- **Proofs at past entries** were over half of the time in paths during a move at full size. Each costs
  about twenty times a lookup's path, which is the price of [keeping every fourth level](storage-layout.md).
- A write still takes 15 to 26 µs to apply, and holds 0.9 to 1.2 kB until its merge.
