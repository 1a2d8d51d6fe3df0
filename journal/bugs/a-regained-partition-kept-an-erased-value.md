# A regained partition kept an erased value in the journal

An early form of `TestReshardSeeds` left an erased value on a disk at seed 5. We had guessed that the test revived a removed replica. **That guess was wrong.** The test looks only at
the layout's nodes, and the seed passed later only because its schedule had shifted. The commit of that hour still reproduced it, and the present test failed at 4 of 430 fresh seeds.

## The trace

| Time, s | What happened to the replica |
| ---: | --- |
| 14.5 | Its cell grew. It lost partitions 5 to 7, and by 16.8 s had dropped them and narrowed its feed. |
| | A label was erased. The epoch came to this replica without the label's partition, so it noted no erasure. |
| 21.3 | The cell grew again, and it got partition 5 back, from a donor that had erased the value. |
| 30 | The purge cut the journal to the present range, which had partition 5 again. So the old epoch kept the value. |

The value was never served. It stayed in `journal-0000000003` until that was trimmed, about three minutes later. Nothing bounds that time: a segment stays while any partition has unsaved changes from it.

## The fix

The purge asked which partitions the store has now. It must ask which it has had without a break. So `applyEpoch` notes each epoch that lacks a partition of the one before, and the next purge takes that partition out of all earlier epochs.
We did not purge at each drop instead: a crash could come between the two, and a feed also narrows with no drop when a gain is called off.

**Every erased value goes.** Take a value in the journal, and its erasure in a later epoch. If that epoch has the partition, the store notes the erasure. If not, some epoch between the two is the first to lack the partition, and the store notes that.
A restart replays the journal through the same function, so it finds both again. A purge rewrites the oldest segment first, so one that is cut short never removes an erasure before its values.

**Nothing that is needed goes.** A partition leaves only epochs before one that already lacks it. No replay could have brought it across that epoch, so an attached partition's files are from after it.
A peer that asks for those epochs is told that they are trimmed, as it would have been had the purge come a few seconds sooner. No format changes.

With the fix alone, seed 5 passes on the old commit, and so do 2,400 fresh seeds, those four among them. `TestARegainedPartitionLeavesNoErasedValueInTheJournal` fails without it, and cuts the power at each operation of the purge.

## A second case, found by reading

A replica pulls a partition's epochs while it waits to copy it. If the log was then sealed, an erasure came in no epoch, and reached those in the journal only once the partition was attached. The replica confirmed it all the same,
though the wait for a donor or for room has no limit. It now confirms nothing until it has attached the partition. Blanking at once would need the label's record, which alone says whether it has a tombstone.

## A copy that was never attached

A copy may be installed and then fail to attach, because the epoch that awaits its head came without the partition. If the layout then took the partition away,
the files stayed until the new holder vouched, with any value that was erased during the copy. The store now removes them at its next step.

**Why that loses nothing.** It does so only if the folder had no file of the partition when this process began the copy, and the partition has not been attached since. A replica votes on, lends
and vouches for no such partition, so no other replica has dropped anything for its sake. The same bytes would have been cleared from the stage a moment earlier.
Files that a store finds at its start may be the last of their partition, and still wait for the vouch. `TestACopyThatIsNoLongerWantedGoesWithoutAHandOver` has both cases.

## A lookup server's journal

A lookup server's feed has only its share's writes, so it had the same fault: a dropped partition's values stayed until the journal was trimmed, about 40 seconds later.
Sending every erasure to every lookup server would have been simplest, but it changes the feed, which servers of 0.5.0 also read. So the store notes the size at which its feed narrows, or at which it starts,
and takes the other writes out of the earlier epochs once their segment has closed.

**Why that loses nothing.** The feed narrows only after the partition's records have left the disk. A partition that comes back is built at the store's size then, which is no earlier.
`TestADroppedPartitionLeavesNoErasedValueInTheJournal` fails in all three of its cases without this.

## What remains

Both need a crash as well. Each has a test that is expected to fail, and [a reason why it is open](seven-leads-found-by-reading.md).

- A replica that restarts between installing a copy and attaching it, and is then no longer given the partition, keeps the files until the new holder vouches. It confirms no further erasure meanwhile.
- A lookup server that drops a partition, misses an erasure, regains the partition and crashes, all within about six seconds, keeps the value until its journal is trimmed.
