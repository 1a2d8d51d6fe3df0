# Converting the voters' files

## The problem

Replicas now keep their partitions in the paged tree. Every cluster that exists has files of the old kind, in five formats, and
must upgrade while it serves. The same code converts every cell, so a mistake in it is one that no other cell could repair.

## Options

| Option | Verdict |
| --- | --- |
| Serve from the old files, and convert in the background, as 0.2.0 did | Not built. It keeps both stores whole, with their writers, merges and erasures, and every fault test twice over. |
| Empty each replica, and have it copy from another cell | Not built. The copy must be converted anyway, a log with one cell has no donor, and it deletes before it has verified. |
| **Convert at the start, a partition at a time** | Chosen. The replica is out of service meanwhile, as in a repair. |

A converter needs only leaves and labels, in order. So `legacy` is a new reader of about 700 lines, and `prefix` and `labels`, with 3,000, are deleted.
Before they went, we compared its every leaf, value and proof with theirs on 300 seeded stores, which had 2,673 layers.

## What it costs

These are single runs on one core of a crowded virtual AMD EPYC, on tmpfs, with files that release 0.5.0 wrote.

| Two full-size partitions, of about 780,000 versions each | |
| --- | --- |
| Writing, reading back and checking | 20.5 s, or 13 µs a version |
| Bytes before and after, with no tables yet | 880 and 862 MB |

So a replica in a cell of nine would be away for five minutes at 200 million versions. Journals reach back three. It would then be too far behind, and would
copy and convert everything again. So the other holders of its partitions keep their journals while it converts, by the call that a repair uses, which 0.5.0 answers.

## Why it is safe

1. **An earlier release never opens a mixed folder.** It takes a partition with no files for an empty one, and would leave erased values in files that it does not know. So the
   folder's manifest takes version 2 before the first new file is written. The check for room comes before that, so a refusal leaves the folder to the old release.
2. **The new files are checked as `fsck` checks them,** from the disk, and must have the root, digest and census in the old files' footer. The digest covers each version's position and commitment, each proof and
   each label's summary. Each value is checked against its commitment.
3. **That state is the voted one.** The conversion keeps each partition's size, and does not touch the journal. So `Open` replays the same epochs on it, and compares the result with signed heads, before the replica serves or votes.
4. **One rename commits a partition.** Before it the new files are litter, and after it the old ones. The old ones go only after the folder is synced.
5. **A failed check stops the replica,** unless the old files fail a checksum. A repair would hide a bug in the converter until the last cell had been upgraded.

The digest does not cover whether a value is present, since an erasure must not change it. A converter that dropped values would therefore pass step 2, though `fsck` would then report them.
The tests compare every value with a model's for that reason.

The old files' stored hashes are never read, so damage in those is healed, and not reported.

## What we gave up

**A replica of 0.5.0 cannot copy from a converted cell.** Writing the old format for it would have kept the old store. So going back needs a cell that is not yet converted, or a backup that journals still reach.

`fsck` and `recover` must not change a backup, so they convert it under `TMPDIR`, in files with no names. That takes as much room as the backup.

## Evidence

- Folders that 0.1.0, 0.2.0 and 0.5.0 wrote, and one with publications, answer as a model does. One is converted with a failure, a kill, a power cut or a full disk at each operation, and half of those have their next start cut too.
- A cluster of 0.5.0 with 40,000 accounts had its replicas rolled in the middle of a move, under load. Each was killed three times as it started, and seven of those kills left a folder half converted.
  No operation was missed, no promise broken and no repair started.
- `make test-upgrade` passes. It has not run on large partitions, and nothing has run across machines.

## Wrong guesses

We first kept one voting cell on 0.5.0 in the upgrade test, as the way back, and then a following cell. Both failed, since `erase` is unfinished until every replica runs this release.
That also struck out our advice to leave the last cell for some days. The test now upgrades the following cell for those commands, and restores its folders afterwards.
