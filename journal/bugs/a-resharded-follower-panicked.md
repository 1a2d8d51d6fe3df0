# A follower panicked as it was resharded

**Found by** a fresh seed of `TestDiskSeeds`, 56000253, on a branch of ours.

**How it showed.** Each cell that a follower may follow lacked a replica, so it took each range from another cell. It was then given more partitions, and panicked. A restart ended that.

**Cause.** It kept the list of holders that it had chosen for its old range, and looked up the new range in it.

**Fix.** It chooses again when its range changes. The other lists of that kind are used at once.

**Test.** `TestAFollowerIsReshardedWhileEachCellLacksAReplica` fails without the fix.

**Cost.** One more survey of its sources at each such change.
