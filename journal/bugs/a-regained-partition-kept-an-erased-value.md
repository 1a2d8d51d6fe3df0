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

## What remains

- A copy that is under way at an erasure has the value until it is attached, cleared or dropped. If it is installed just as the layout takes the partition away again, that waits for the new holder's vouch. The replica confirms no further erasure meanwhile.
- A lookup server's journal keeps a dropped partition's writes until it is trimmed, in about 40 seconds.
