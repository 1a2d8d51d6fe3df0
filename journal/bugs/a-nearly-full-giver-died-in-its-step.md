# A nearly full replica died while handing partitions over

The find lastcopy/03, class 2. It came with [the re-cut in steps](a-recut-that-waited-was-no-store.md), and was in no release. Found by the last-copy tester, a model.

**How it showed.** A replica whose disk was 80% full was given a neighbour. It filled the disk and exited, and did so again at every start until the disk was enlarged. Nothing was lost.

**Cause.** A step starts a new journal, so it first merges what is only in the old one into the partitions that it keeps. In the tester's log that was everything. The plan for room counted only copies, and any failed write ended the process.

**Fix.** A merge that finds the disk full is now a wait for room. The replica stays up, lends its files, says how much it needs, and goes on once it has that. The figure is the size of the changes that are still in memory, which is an estimate.
We did not check beforehand, since an estimate would also refuse steps that fit.

**The argument.** A merge writes under another name and renames, and the next attempt opens the files afresh. So the folder is as a crash at that point would leave it. Nothing is removed sooner than before.

**What is left.** The replica still needs that room, and is out of service until it gets it. Dropping the given partitions first would often make enough, but the folder would be no whole store meanwhile. A disk that fills
in the last few writes of a step, which are the log tree, the new journal and the manifest, still ends the process.

**Test.** `TestAGiverWithNoRoomToEmptyItsJournalWaits` fails without the fix. `TestANearlyFullReplicaCanHandPartitionsOver` is expected to fail, for what is left.

**Cost.** None while there is room.

**Runs.** The tester's script passes with one cell and with three, and the replica went on without a restart once its disk was enlarged. Sixty fresh seeds of `TestDiskSeeds` pass. A model that did not write the change reviewed it.

**Taking the change back does not free it** (handover/02, by the hand-over tester, a model). In a live log the merge goes up to the donor's head, past the replica's own journal, so the waiting folder is no whole store and
needs a repair with still more room. Our test has its donor at the same size, and so missed that. A check for room before the merge would leave the store untouched. It is open, with the rest.
