# A repair discarded the last sound copy

Found by a tester of 0.7.0, a model, as suspects/13.

**How it showed.** A replica copied a partition, ran out of room, and removed the copy. The donor's had been damaged meanwhile, so no replica had that partition any more.

**Cause.** `abandonGains` went by the donor's stock, which says only what the donor has not yet found damaged.

**Fix.** The donor checks its folder afresh, as for a hand-over, and must have as many epochs as the copy. A copy that no donor confirms stays.

I first meant to use the hand-over's own call. That refuses a replica which is giving the partition up, and in a log with one cell that is the only donor, so the room would never come back.
The new call `clone-confirm` takes a giver's check too. That is safe, because a giver drops nothing until a store of the new holder has vouched, and a discarded copy was in no store.
A donor of 0.7.0 does not know the call, so during a roll the copy stays and the replica asks for room.

The other places that remove a partition, the two hand-overs and `dropStray`, already asked for a vouch.

**Tests.** `TestARepairWithNoRoomKeepsTheLastSoundCopy` failed without the fix. `TestLastCopySeeds` gives the simulation the fault, and caught the planted bug `donors-word-is-taken` in at least 6 of the first 20 seeds.
With the fix, seeds 10000 to 10999 passed, and 10000 to 10099 of `TestDiskSeeds` and `TestReshardSeeds`. A seed whose disk is too small to begin the copy meets no damage, as 8 of the first 12 did not.
The outside script and its control pass.

**Cost.** The donor reads and hashes the partitions once, and only when a repair has run out of room.
