# Replicas whose disks are over half full cannot change places

The find recuts/04, class 3. **Open.** It came with [the re-cut in steps](a-recut-that-waited-was-no-store.md), and 0.4.0 does not have it. Found by the recuts tester, a model.

**How it showed.** Two replicas of a cell were listed in the other order, with their disks 60% full. Each said that it lacked room, for ever. Nothing is lost, and taking the change back frees them.

**Cause.** Neither may drop a partition before the other has it, and a ring is broken only by one replica holding both ranges. 0.4.0 got through by deleting first, which is the worse bug.

**What we considered.** Gaining only as much as fits does not help: a store holds one unbroken range, and the partitions that the other has then taken lie in the middle of it. Dropping on the word of another cell would work, but two cells that
are re-cut in quick succession could then each count on the other, and that needs an argument which we had no time to make and have checked.

**Test.** `TestReplicasWhoseDisksAreFillingChangePlaces` is marked as expected to fail.
