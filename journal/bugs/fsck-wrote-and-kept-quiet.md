# `fsck` failed a read-only copy, and did not say that a folder had halted

Cases storage/13 and argued/15, class 3. Found by the storage tester and the tester of argued bugs, both models.

`fsck` took the node's own lock, which it had to create and open for writing. So a sound snapshot that was mounted read-only failed with the exit code for damage. It now takes a read lock, which still keeps a node out,
and none if no node has ever made the file. That was not enough: the case then failed on the store, because the disk layer opens every file for writing. `fsck` now has a disk that only reads, and so has each `--copy` of `recover`, where the same mistake refused a backup that was mounted read-only.

The manual's way out of a halt needs a sequencer's folder that never halted, and `fsck` replayed the folder without saying. It now prints `HALTED` and the reason.

The script `rollback` checks both, and `TestAReadOnlyDirAsksForNoRightToWrite` the disk. They cost nothing.
