# Labels' fronts, and the upgrade from 0.1.0

## The problem

A version cost 487 bytes beyond its value in the old log and 520 in the new, against a target of 500.
And a label's last value lay among its old versions, so lookups read pages all over three quarters of
a file. At [full size](full-size.md) that did not fit in memory.

## The layout (2d694c1)

A record is now a *front*, which is all that a lookup reads, and a *past*. The fronts lie together.
Three things saved bytes:

- A front has one checksum, where each version and step had its own, and an offset.
- The count of versions gives the ladder, so a rung need not say which version it is.
- A P-256 search key is one hash of its proof, so it is not stored. Ed25519's takes curve arithmetic, and is.

`go test ./internal/store -run xxx -bench 'OldLog|NewLog' -benchtime 0.3s` builds one full-size
partition. The times are from one run each, on a shared machine.

| | 0.1.0 | 85a478e |
| --- | ---: | ---: |
| Old log: bytes a version, beyond its value | 487 | 426 |
| New log, of one version a label | 520 | 475 |
| Reading a label for a lookup, µs | 3.2 | 3.4 |
| The same with its last version still in memory | 6.1 | 8.1 |
| The same for a label of 3,244 versions | 4.0 | 7.9 |
| A merge in which every label changed, s | 1.6 | 2.0 |

So it costs a little time: each rung's key is hashed, and a merge passes over the labels twice.

**With everything counted, the target depends on the cell.** Each replica has the whole log tree, which
is 11.5 bytes for each version of a full-size log. A replica in a full-size cell of eight reported
16.37 GB before the move. That is 513 bytes a version beyond the fleet's mean value of 141.5, and 92 of
them are its log tree. Cells of up to six meet the target, and larger ones miss it. Sharing the log tree
out among a cell would meet it, but would add a call to a mate to monitoring and consistency proofs.
We did not build that.

## What we got wrong

We wrote that commit as if nothing had been released, and left the file's version at 1. Worse, the
digest hashed a step and a summary *as the file stored them*, so it changed with the layout. Digests
are committed with every head. Upgraded replicas would have disagreed with their own journals, and with
the sequencers for good. Every test passed, since each took its expected digests from the code under test.

85a478e gave the digest its old bytes back, in code of its own. A folder written by 0.1.0 is now a test's
input, so the digest and the other files' formats cannot move unnoticed.

We read the rest of the commit for damage that could pass. Two kinds of offset are used unverified: where
a front ends, and where a past's piece starts. Either way a wrong one gives a wrong checksum, which is
seeded by the label and the version. The tests that flip bits all over the files still hold.

## The upgrade (5975680)

| Option | For | Against |
| --- | --- | --- |
| Convert every file before the store opens | No old format in the readers | Minutes with every replica down at once. `fsck`, which writes nothing, could not read old data. |
| Load old records into memory as changes, and merge | The least code | A whole partition in memory |
| **Read the old format in place, and let merges replace it** | Serves at once. Crash safety is the merge's. `fsck` and copies need nothing. | A reader of 80 lines, and a branch in the hot path |

We built only the last. A full-size partition took 8.3 s and 127 MiB of heap, and went from 480 to 432 MB.
Most of that time is a check that an ordinary merge does not make: the new file is verified from its leaves
and records before the rename. Every cell converts with the same code, so no other cell could repair a
mistake. For the same reason a failed check is not reported as damage, which would have the good file wiped.

An upgrade can replace a file by another of the same log size. A replica that was copying it told files
apart by that size alone, and now compares their lengths too.

## How we tested it

The tests fail each disk operation of an upgrade in turn, cut the power before each, and flip bits in
the old files. An upgraded file equals, byte for byte, the one that today's code writes from the same epochs.

We also ran 0.1.0's own binary: 14 nodes, both suites, 6,000 labels, up to 13 versions and 11 erasures.
We stopped it four fifths of the way through a move, once cleanly and once with `kill -9`. Both times:

- The new `fsck` printed the same as the old.
- The new build started, and upgraded every file. No replica rebuilt.
- Every label gave its value or was erased, both then and after the move was finished and sealed.
- 60 phones with state from 0.1.0 monitored without an alarm.
- 0.1.0 then refused the folder, naming the file and both versions.
