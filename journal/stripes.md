# Stripes

## The problem

A replica of the grown log has 27 GB of files, of which 5 GB are pages of leaves, on a machine of 8 GiB. With room for [trails](trails-that-check-themselves.md), about 3 GB are left for the system's cache.
A lookup that misses fetches about ten trails, and their keys are random. So misses fall evenly on all leaves, and no cache smaller than those helps much.
Each replica asked only its own cell. All three cells therefore cached a part of the same pages, and read the rest from disk at 81 µs a trail, where memory takes 5 to 8.

We counted this before the run, from the study's figures. At a quarter of the lookups missing it came to two thirds of a core and 12,000 reads a second for each replica, and in a cold tier to more than the disks have.

## The options

| Option | Verdict |
| --- | --- |
| Less memory for trails, and more for pages | Not built. All 8 GiB would barely hold the pages, and every lookup would then miss. |
| Each partition has a preferred cell | Not built. A replica with one or two partitions would serve everything or nothing. |
| **Each cell serves one range of every partition's keys to the other cells of its region** | Kept. A keeper needs 1.7 GB, which lies together in its files and can be read in at a start. |
| The same, always | Not built. It triples a replica's peers and sends misses across zones, for nothing if the leaves fit. It starts once the leaves and fronts outgrow the cache. |

It only steers requests. A keeper serves any key that it holds, and a fetched path is hashed up to the top as before.
With fourteen peers in place of four, calls would have nearly doubled, so they leave every 14 ms in place of every 4. Only misses wait for that.

Three smaller things came with it. A keeper asks the disk for all the pages of 24 searches before it reads any, and for a whole level before it gives the top's subtrees.
A search whose front is on disk gives up its turn while it waits. And the tops that edges read now count against the trails' budget.

## What it gains

These are alternate runs of 15 replicas in three cells, on one machine of 32 cores. Each had 1.2 GB of files, a control group of 400 MB and a cold cache, at scale 0.006 and 16,000 lookups a second.

| | 50dc1fcb | 66cd7954, with stripes |
| --- | --- | --- |
| Read from disk in the second 20 s, MB a second | 248, 200, 278 | 43, 44, 49 |
| Major faults a second | 32,800, 25,900, 36,500 | 4,000, 3,800, 3,600 |
| The replicas' cores | 15.0, 14.5, 14.6 | 13.1, 13.5, 13.1 |
| Lookups answered a second, over the whole run | 5,606, 4,647, 6,999 | 7,400, 9,995, 9,515 |

**The one generator was swamped in every run,** so the last row is weak and no wait means anything. We did not time the three smaller things apart.
On [separate machines](an-eighth-with-trails.md) a replica read 5 to 10 MB a second, and its processors waited for the disk for 1% of their time.

## What a keeper sends

That run's profile showed that a keeper read, encoded and sent every sibling below its partition's root, although the asker's top has 13 of about 22. It now leaves those out, in a way that a server of 0.6.1 reads too.
The asker also knows from its top at which entries a key's subtree is unchanged, so it no longer asks about those or hashes their paths again.

| Processor time for each missed trail, µs. One profile of two replicas in each run. | 20d11c79 | f8f7d1b9 |
| --- | ---: | ---: |
| The keeper's read of kept entries | 21 | 18 |
| Decoding the answer | 5.5 | 5.1 |
| Hashing it up to the top | 5.1 | 4.0 |
| Storing the trail | 5.1 | 5.4 |

**That is about a tenth, where we had expected a quarter.** The keeper mostly waits for memory and hashes the lowest levels, which stay. The two changes were not timed apart, and we did not count the bytes saved. A keeper's figure is divided by its own misses, which are only about as many as it serves.

## The label's record

We feared its thousands of versions. A search reads only the front, which has the ladder, so that costs one page of 4 to 8 kB whatever the history.
On the separate machines, opening the record was 7 to 8% of a replica's time, or 48 to 65 µs a lookup. About half of that was asking the disk for fronts that were not cached.
Fronts are not read in after a start. They would take 400 MB for a replica's own labels, and that is the next thing to try.
