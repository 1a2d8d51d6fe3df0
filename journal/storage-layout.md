# Storing the prefix tree at every past entry

## The problem

A proof may ask for a path in the prefix tree of any of 47.3 million entries, and a version may
cost 500 bytes of disk in all. Its label record takes about half of that, mostly VRF proofs, and
its leaf takes 68. What is left pays for about four hashes, and a leaf changes twenty.

Leaves are only added, so the tree at an entry is the leaves stamped no later. Any hash can be
recomputed from them. So we store a hash as a *span*, valid from one entry until another, and a
read that finds no span computes one from the node's children. Which spans to keep is then a matter
of speed alone, and one implementation could measure every choice but path copying.

## How we measured

`BenchmarkOldLog` builds one of the 256 partitions at full size: 780,000 versions, five a label with
a longest of 3,244, and 128-byte values. Then it moves every label in 1,200 epochs. Keys are drawn
uniformly, and the file is in the page cache. The four reads, each for one key:

| Read | Entries |
| --- | --- |
| Lookup | The 12 of the frontier, from the rightmost distinguished one |
| Monitor | The 46 distinguished ones of nine months |
| Any entry | One, at random |
| Update proof | The frontier, 10.5 on average, of a random size during the move. Every sleeper needs this for its tombstone. |

**The times are from a shared 32-core EPYC under a load of 20 to 90.** A node's hash took about
0.16 µs there, and repeated runs differed by up to 50%. Trust the bytes, and ratios above two.

## Past entries

Levels count from the partition's root. Bytes are the whole file, records included, less the values.

| Layout | Bytes a version | Lookup, µs | Monitor | Any entry | Update proof |
| --- | ---: | ---: | ---: | ---: | ---: |
| Path copying, on the heap, no checksums | 1,473 for the tree alone | 5.7 | 103 | 6 | 19 |
| Every span at every level | 946 | 8.0 | 335 | 32 | 52 |
| **Every span at levels 0, 4, 8, 12** | **487** | 6.0 | 266 | 126 | 178 |
| Levels 0, 5, 10, 15 | 475 | 8.6 | 240 | 148 | 225 |
| Levels 0, 7, 14 | 442 | 8.7 | 196 | 373 | 648 |
| Level 0 only | 369 | 9.0 | 871 | 220,000 | 264,000 |

The last four also keep spans at checkpoints (distinguished entries) for nodes of 256 leaves or more.
All but path copying keep each node's spans at the frontier inside its parent's record, which is why
a lookup costs the same in all of them: it walks down once for all its entries and searches no history.

Path copying is in f81bc8f (`BenchmarkPathCopying`). The other rows are from fe84151, with the flags
`-complete` and `-checkpointed`. 0550db0 removed the losers.

**Why every fourth level.** Path copying reads past entries ten to twenty times faster, but would
take 295 GB a cell for the tree alone, where all of ours takes 123 GB with the values. A cell's
size is set by its memory, so that would cost machines. We had aimed for 450 bytes, to leave room
for the log tree, and levels 0, 7, 14 reach that. But the wave of sleepers is one of the two numbers
that rank a design, and each sleeper proves updates at arbitrary entries in both logs. So we spent
45 bytes to make those 3.6 times cheaper. One copy of the log tree adds 11.5, which makes 499: the
target is met with nothing to spare, and missed once each replica's own log tree and journal count.

The new log costs 520 bytes a version, since a label with one version stores two VRF proofs.
At 4 million versions the old log costs 446.

**Wrong guesses.**

- We first chose levels 0, 5, 10, 15, thinking of arbitrary entries as rare. They are not: the
  tombstone makes every sleeper read some.
- We expected checkpoints to cost as much as a complete level. Raising their threshold from 256 to
  2,048 leaves saved 10 bytes and took monitoring from 284 to 425 µs. A complete level costs 40.
- In the first format every layout with four levels took 507 to 523 bytes. Sharing the boundary between
  consecutive spans, and leaving out commitments that the value determines, saved 47. But computing
  those commitments took a label read from 3 to 8 µs, and to 22 µs for the longest label. We put back
  the ones that a lookup's ladder needs, for 12 bytes (cf0d0b5).
- Interpolating in a history took a partition's root at a random entry from 0.95 to 0.4 µs. In short
  histories it was slower than bisecting (update proofs went from 170 to 215 µs), so only those of
  16,384 spans or more use it.

## Label records

| Layout | Read for a lookup, µs | The longest label | Write, µs |
| --- | ---: | ---: | ---: |
| Pebble, a key for each version and step, compacted and all in its cache (f81bc8f) | 31 | 98 | 7.6, before compaction |
| **Sorted in the partition's mapped file** | 3.2 | 4.1 | about 5, before merging |

A lookup reads a label's count, its last value, and a step and a commitment for each rung of its
ladder. Pebble pays for each of those keys. One key for the whole label would make a read and a
write grow with its versions. Pebble took 258 bytes a version for the records. It would also have
needed its own simulated disk, and erasure would have had to wait on its compactions.

These records, and the bytes above, are those of 0.1.0. [A later layout](label-fronts.md) is smaller.

## What the choice costs: merges

Sorted, immutable files mean that a merge rewrites a partition of 480 MB, at 150 to 280 MB/s, more
than half of that time in the kernel. A write holds 1.2 kB of memory until then. `BenchmarkReplica`
runs the whole move, sped up, on a store that is merging and being read:

| Budget a partition | Speed-up | Bytes written for a write | Epoch applied and synced: p50, p99, worst | Path read: p99, worst | Open afterwards |
| --- | --- | ---: | --- | --- | --- |
| 100 MiB, 4 partitions | 10 | 6,600 | 11, 38, 310 ms | 0.19, 12 ms | 3.1 s |
| 50 MiB, 2 partitions | 40 | 19,400 | 6, 28, 1,219 ms | 0.28, 7 ms | 0.8 s |
| 25 MiB, 4 partitions | 20 | 38,100 | 10, 330, 798 ms | 0.19, 70 ms | 0.9 s |

In the last two, merging could not keep up with the sped-up move, and epochs waited for it. Memory
stayed within 1.1% of the budget. This is the layout's weak point: the bytes written grow with the
ratio of data to budget. The next step would be separate files for the tree's nodes, which hold
more than half of the changes in memory but are a small part of the file. We did not build that.

Applying a write took 16 to 29 µs, against a goal of a few. About a quarter is hashing, and most of
the rest is cache misses. Reading a batch's paths level by level first, so that the misses would
overlap, made no difference that we could tell from the noise, and we dropped it.

We did not measure reads from a cold page cache. By construction, the nodes above 48 leaves lie
together and each smaller subtree is contiguous, so a lookup's path should touch one or two pages
that are not always cached. An arbitrary entry searches about 45 separate histories. We
[measured it later](page-cache.md).

## Noticing damage

Verifying a page only when it is first read would be cheaper, but a page can be evicted and come
back wrong, and a wrong sibling makes an honest log look like a lying one. So every record has its
own checksum and is verified on every read. That was about a tenth of the time of a path in a profile.

A flipped bit in the journal's last record looks like a torn write, and cutting it off would lose an
epoch that was voted on. So each sync is followed by a mark, and a bad record before a mark is damage.

The digest adds up hashes of facts instead of chaining the writes, so a copy can be checked against
it from its records alone. It has values only through their commitments. A replica that catches up
from a journal whose erased values were blanked therefore reaches the same digests.

The tests fail each disk operation in turn, cut the power before each, and flip bits all over each
file. They found no bug in the store, so we doubted them, and removed 14 syncs and checks one at a
time. Seven removals went unnoticed, mostly because the tests synced after every step and so hid
whether the store did. With rare syncs, a slow clone and a few more cases, all 14 are caught.
