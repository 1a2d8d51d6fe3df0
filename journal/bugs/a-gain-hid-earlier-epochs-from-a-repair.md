# A gain hid earlier epochs from a repair

`TestDiskSeeds` failed at seed 2. A replica of a log's only cell went from partitions 2 and 3 to 1 and 2 in service. Its disk then filled, so it began a repair,
which waited for ever for a copy of partition 2. No data was lost: the replica's own files and journal had all of that partition.

## The cause

A repair replays a run of partitions together, and a journal gives an epoch only if that has the whole run. That sufficed while every epoch of a journal had the store's range.
Since [resharding in service](../resharding-in-service.md), the epochs before a gain lack the gained partition. So asking for 1 and 2 got none of the epochs that held the unsaved changes of 2.
A second cell hides this, because the repair copies the partition from there. A donor's journal has the same effect, so an empty replica could not copy from a sole donor that had gained a partition.

## The fix

When a partition has not reached the head and no donor is left to try, the repair cuts its runs between the partitions that failed and those that did not, and replays again.
In any run, the partition that was gained last has files from after its gain, so it reaches the head, and the run gets shorter. The repair gives up when no new cut appears.

| We did not choose | Because |
| --- | --- |
| Cutting at the ranges of the replica's own epochs | It does not help with a donor's journal, whose ranges no call reports. |
| Always replaying each partition alone | A donor would read its journal once for each partition. |

**Why it is safe.** The change only chooses which partitions are asked for together, and only in an attempt that would have failed. As before, a partition is saved only when it agrees with a head,
and the old journal goes only once all have been saved. The cost is that an attempt which fails anyway can take longer, by up to two seconds for each further run that no journal has.

`TestARepairReplaysEpochsFromBeforeAGain` gains three partitions at different heads. It repairs from the replica's own journal, from a donor in service and from a donor in repair. All three fail without the fix.
