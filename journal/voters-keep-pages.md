# Voters keep pages

## The problem

A replica kept each partition as a base and up to seven deltas, whose references could reach 30 million versions. So a log
refused values at 15 million a partition, which is 15 days at 3,000 updates a second. Long before that, a new base or an
erasure rewrote a whole partition, which is 4 GB at 2 billion versions, and merges and filters took heap for each label.
Lookup servers already had [a store](leaves-in-pages.md) with none of those limits.

The constraints: cells of 0.5.0 must vote with the new ones, so no digest may change. And the journal, repair and re-cuts had taken several
releases to get right, so we wanted to change none of their rules.

## Decisions

We built only the first column.

| We chose | Over | Because |
| --- | --- | --- |
| One `tree.Single` for each partition, under the replica's own journal and repair | Making the lookup servers' store vote | That store deletes first and loads again, which a voter must never do. A repair takes partitions through the feed one by one, across gaps, and drops those that differ. One tree for the range allows neither, nor gaining a partition while open. |
| The store says when to save, between a head and the next epoch | The tree's own sweeper | The digest must be saved as of the same size as the leaves. A draft takes both at once, after the journal's sync, as a merge did. |
| Records of the replica's own (`record`) | The lookup servers' | Theirs leave positions and commitments to the leaves. A label's leaves are in any partition, and a voter has only some. |
| A record has no commitment while its value gives it | Records that an erasure only shortens | It saves 32 bytes a version. The tree's `Redact` had to learn the label and the version. |
| A donor sends leaves and records | It sends files | The copy must be hashed again either way. History, a third of the bytes, is not sent. A file's number seeds its checksums, so a donor's files could collide with sound ones that they replace. |
| A partition has no files until its first save | Six empty files each | A new replica would make thousands of syncs, and `fsck` must replay such a partition without writing. |
| Tables on every replica | None where there are lookup servers | They take 22 to 26 bytes a leaf. Without one, an owner's key took 1.5 ms where it had taken 0.24, just when lookup servers are down. |

`prefix`, `labels`, the layers, the choice of a merge's depth, lean stores, and the warming and shedding of the page cache are gone.

## What it costs

One run each, old and new side by side, on a virtual AMD EPYC with a load average of about 60. The files were on tmpfs, so **a real
disk's time is not in these figures**. Times are the processor's, in µs. The old store was lean in the moves, as it is at full size.

| One partition of 780,000 versions, five to a label | Layers | Pages |
| --- | ---: | ---: |
| Disk for a version beyond its value, bytes | 426 | 409, or 383 with no table |
| Applying a write of a move | 25.5 | 12.5 |
| Its heap until a merge or sweep, bytes | 1,075 | 1,383 |
| A key at the frontier; in a move | 8.1; 15.0 | 6.7; 10.4 |
| The same in a young log, where the layers were lean | 30.8 | 6.2 |
| A key at 46 distinguished entries | 236 | 65 |
| A key at any one entry | 140 | 42 |
| A label for a lookup; one of 3,235 versions | 3.9; 7.6 | 3.7; 14.1 |

| A whole move, on one core, with a full-size run's budget | Layers | Pages |
| --- | ---: | ---: |
| A label leaves the old log, with 26 MiB for each partition | 71 | 67 |
| Bytes written for it, journal included | 3,031 | **9,294** |
| A label reaches the new log, in each third, with 11 MiB | 30, 39, 50 | 30, 45, 56 |
| Bytes written for it | 1,043, 1,844, 2,847 | 1,207, 3,300, **5,805** |
| A restart afterwards, s | 3.4 | 1.3 |

A partition of 3.9 million versions, whose leaves are in several shards, took 423 bytes a version, 18 µs to apply a write, and 7.6 for a key at the frontier.
After a move and a sweep it passed the check of `fsck`, in 29 s.

**Two targets are missed.**

- We wanted 330 bytes of disk. The digest covers every VRF proof, and those are 111 bytes a version. History is 125 to 134. Dropping proofs would need
  the sum of their facts in each manifest, and then `fsck` could no longer compute the digest from what it reads.
- We wanted 5 kB written for each version. A sweep rewrites a whole shard, so the bytes are in proportion to a partition's size over its budget, where
  deltas made them grow with the logarithm. With 12 MiB a partition, an earlier run wrote 18 kB and took 107 µs, against 3.1 kB and 73. A voter with a ninth of
  a move of 33,000 labels a second writes 34 MB/s. At 2 billion versions and 250 MB for each partition we calculate 8 kB, which is under 1 MB/s.

Fronts are about half of those bytes. Reading fresh fronts from their mapped tail would free most of their heap. We calculate 6.2 kB for that in a move, and no gain at
2 billion, so we did not build it. A sweep did look up every unchanged label again, which was a third of its time for fronts. It now copies their indexes.

## Why it is safe

**A vote is still backed by a synced journal, and by nothing else.** `Apply`, `Sync`, `Confirm` and `Retract` use the journal as they did.

1. **A partition's files are as of a signed head that the journal has durably.** A draft is taken as the writer, when the last epoch has its head, and the journal is
   synced before it is written. Its note has the tally of that moment. Later epochs stay in the heap: the draft pins its entries, and writes only leaves, fronts and erasures below
   its size. So a retracted epoch is in no file. In a replay or a repair, a draft directly follows the comparison with a head.
2. **One rename changes what a restart finds.** Every byte that a manifest lists is synced first, and old files go only after the folder is.
3. **The journal is trimmed only past what manifests have.** A partition's first unsaved entry moves only when a draft has been written, to the first entry after that draft.
   Each `Open` compares every partition with each head in the journal from its own size on, so a lost or older manifest is damage.
4. **Delete last.** A copy or a conversion is written under unfinished names, with numbers that the folder's files do not have, and is checked as by `fsck`. Its other files are then renamed,
   and are litter to the old manifest until its own replaces that. Files with no manifest are removed only once a head has shown that the partition needs none of them.
   A save that fills the disk removes its new files, but reads the manifest first, in case that lists them.
5. **The digest is the same.** The facts and the rule for which steps count are unchanged. A record is written once, so a step that comes after its version's record stays in the
   front for good. `TestDigestsNeverChange` has digests from the old store, for writes with missing, late, repeated and misplaced steps.
6. **`fsck` still recomputes everything**: each hash and all history from the leaves, each commitment from its value, and the digest from leaves and records. It also
   requires a front and a record that have the same version to agree, since only one of them is in the sum.
7. **Erasure.** Every draft rewrites each shard that has an erasure or a withheld label, with its tail and its records, and removes the old files before it returns. So the purge's order
   holds: partitions first, and then the journal, which repeats the erasure after a crash. `Open` removes what a crash left. The scrub lets go of a shard that is replaced, and a loan ends as it did.

One thing is weaker. Two stores used to compute each root, and now one does, so a bug in the tree's hashing could get a majority. The tests compare it with `kt/kttest`, and phones verify
every path. During an upgrade the old cells check the new ones.

A replica of 0.5.0 cannot copy a partition from this release, which would have to write the old format. It is refused, and copies from another old cell or is upgraded.

## What we guessed wrongly

- A repair first ended by appending to tails, as the cheapest way to save. A tail takes twice the disk of the shard that it becomes, and two tests of nearly full disks failed.
  A repair now sweeps, a shard at a time, and a sweep takes small shards whole.
- We expected the tree's cheaper insertion to make a move cheaper. The sweeps take all of that gain.

## Not done

- Nothing has run on separate machines, on a cold disk under load, or with more than 4.7 million versions in a partition.
- Only the tree's tests split shards under faults. A model that wrote none of this code ran the store's fault tests once with small shards, and found nothing.
- Nothing warms the cache after a start, so the first lookups read the disk.
- A donor opens a partition a second time for a copy, which takes the heap of its tails beyond the budget.
- An auditor's question about an entry before a shard's last sweep reads that whole shard.
- Replicas have no cache of popular keys' paths through their pages, as lookup servers do.
