# A replica that waited in a re-cut was no store

The finds disks/06 (class 1), and disks/01, 04 and 05 (class 2). All came with [the new repair](replicas-deleted-the-last-copy.md), and were in no release. Found by the disks tester, a model, within half an hour.

**How it showed.**

- An old holder waited for a new one that was not up. The other cells were then lost, and neither a start nor `recover` could read its folder.
- A cell whose disks were 80% full got a third replica, as the alert advises. The middle one had no room to gain, and would not drop first.
- A re-cut was taken back after partitions had changed hands. Their only holder would not give them out.
- Two replicas that changed places, each with an epoch that awaited its head, waited for each other.

**Cause.** The repair did a re-cut in one go: gather the new range, wait for the new holders, and only then write the journal and the manifest. So the wait, which can last hours, was spent in a state that was meant to last
moments. What it had gathered was known only in memory, and was promised to others on that basis. We had kept the partitions moving during the wait so that the replica would not be left behind. We had also seen the last
deadlock on paper, and wrongly judged it rare.

**Fix.** A re-cut is a series of ordinary repairs, each to some range, and each ends in a whole store. If new holders have some partitions, the next range leaves those out. Otherwise, if partitions are missing, it is the span
of the old range and the new. Otherwise the replica waits, and touches nothing. It reports as kept only what is in a store that has passed its check, so what it promises is also what it lends, the pending epoch included.
Partitions to be gained are fetched before any of its own is brought forward. `Open` refuses a folder with files outside its range, so that none stay behind when a change is taken back.

**The argument.** Files are dropped on the same condition as before. For progress, a replica that needs nothing from others is never blocked by them. Among those that wait for each other in a ring, one is moving to higher
partitions, and it gains without waiting, across a gap if need be. A replica that has gained a partition at an earlier epoch than its giver's takes one more step, to that epoch. We had missed that, and
three of the first 400 seeds with one cell deadlocked on it.

**Tests.** `TestAReplicaThatWaitsForTheNewHolderStaysAWholeCopy`, `TestAReplicaIsAddedToACellWhoseDisksAreFilling`, `TestARecutIsTakenBackAfterPartitionsHaveChangedHands` and `TestReplicasOfTheOnlyCellChangePlaces` fail on the
first version. Three of them passed on it at first, because in a short log the sequencers still have every epoch, and the journal's room was counted as free. The seeds had missed all four since they always had three cells. A fifth of `TestDiskSeeds` now have one, whose replicas change places in haste.

**Cost.** Each step checks the partitions and copies the log tree again. A replica that waits for more than three minutes is left behind, and fetches the partitions that have changed, as every re-cut did in 0.4.0. Not measured.
