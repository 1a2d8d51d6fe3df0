# Replicas whose disks are over half full cannot change places

The find recuts/04, class 3. It came with [the re-cut in steps](a-recut-that-waited-was-no-store.md), and 0.4.0 does not have it. Found by the recuts tester, a model.

**How it showed.** Two replicas of a cell were listed in the other order, with their disks 60% full. Each said that it lacked room, for ever. Nothing is lost, and taking the change back frees them.

**Cause.** Neither may drop a partition before the other has it, and a ring is broken only by one replica holding both ranges. 0.4.0 got through by deleting first, which is the worse bug.

**What does not work.** Gaining only as much as fits: a store holds one unbroken range, and two ranges that must cover everything between them cannot pass each other.

**First fix,** since [replaced](#the-second-fix-init-refuses). If a replica lacks room for its gains, and the new holder of a partition is waiting for it in turn, directly or through others, other voting cells may vouch in its place. It takes a majority of all that vote, so both others of three. Each gets the same call as a new holder.

**The argument.** [The rule of the hand-over](the-hand-over-had-no-one-rule.md) never used that the two replicas are of one cell, so no last copy can go. We had feared that cells which are re-cut together would count on each other. But a replica that is giving a partition up does not vouch for it,
so each such drop leaves a majority's worth of copies that were just verified, which is all that a saved update is promised. The cell is then like one with a new disk, except that it keeps its heads and the epoch that it voted on.
For progress, one replica in each ring is moving up, and it either gains or drops.

This departs from "no partition is given up until its new holder has it", in a ring with no room, where that may never come true.

**What that left,** as the find heirs/01 of the heirs tester, a model. A log's only voting cell has nobody else to ask, and one of two has too few. It says that it lacks room, and the log stands until it gets that or the change is taken back. 0.4.0 could not re-cut such a cell at all.
We had written that a follower cell would do. In a running log the follower lacks the last epoch, and cannot pull it, since it asks each replica for the partitions that the new layout gives it, and neither has a store open.
It could fetch the epoch by a repair, but would then leave service whenever the cell above it is being re-cut. Dropping without that epoch could lose a head that only phones have. Both seemed worse than the wait.

**Tests.** `TestReplicasWhoseDisksAreFillingChangePlaces` has lost its mark. `TestOnlyARingWithNoRoomDropsOnTheWordOfAMajorityOfCells` shows that nothing goes beside a holder that is merely new, or if one of the two cells is behind or damaged.

**Cost.** Until the new holder has copied them, those partitions are in one cell fewer. The other cells each verify them once.

## What its tester found

The heirs tester, a model, could not make the rule lose a copy, but found four faults in the rest. None was in a release.

**heirs/04, class 2.** The plan for room counts only the donors' files. Gains that were in their journals were merged until the disk was full, and the drop then had no room for its manifest or its journal. An attempt that runs out of room now discards the partitions of which it had nothing
before. They are in no store, so nobody was vouched to for them, and safety rests on that. Each is also kept unless a donor claims, just then, to hold it, though nobody checks that claim. The price is copying them again. `TestGainsThatDoNotFitLeaveRoomForTheDrop`.

**Three that it argued.** Followers counted towards the majority, so the copies that were left could be in cells that `init` lets change all at once. Only voting cells count now. Any new holder that was giving something up passed for a ring, as when three full replicas become four, which ends by itself.
The replica now follows who waits for whom, and the test has such a chain. And a failed vouch was reported as a lack of room, so the message now gives both.

**Left as they are.** A replica drops without knowing that its new range fits. It then waits for room, and the change can be taken back. With five voting cells it asks the first three that claim the partition, so one that hangs holds it up. Gains from an attempt that was killed, or that a donor failed, are not discarded.

**Review.** The gains tester, a model, reviewed these mendings and lost nothing in 176 rounds of re-cuts on real processes, with 249 power cuts.
In one further run, on overloaded cores, a replica that was gaining logged nothing for 40 s and was not ready. No stack was taken, and the same seed then passed 30 rounds, so we have only its logs.
They point to the disk. That replica had taken 15 s from its start to rewrite a journal of under 3 MB, which is a few syncs and no call, and a gain syncs several times for each partition. A repair logs nothing while it is making progress, and the run gave up about 25 s later.
By reading, a donor that freezes in a copy also gives up to 62 s of silence, in five calls of doubling length. The replica then says so and leaves that donor out. Neither is a hang, and we changed nothing.

## The second fix: `init` refuses

The drop on other cells' word is gone, with the search for who waits for whom. A replica again gives a partition up only to its new holder.

**Why.** It was safe, but it was a second way to delete, it took a copy away for a time, and it did nothing for one or two voting cells. Rings come only from listing replicas in another order: while the order is kept, partitions cross each boundary in one direction.
Nobody needs that change, since replicas share evenly. So refusing it while there is no room costs an operator nothing, and serves every number of cells. No case of 0.4.0 needed the drop. The three testers' scripts that make such a ring now stop at the refusal.

**Fix.** Before a re-cut, `init` makes the new call `recut-room` to each replica that stays in the cell. It answers with its free disk and an estimate of what it would need, which is for both ranges if the order has changed. If one has too little, `init` writes nothing, and says to keep the order or enlarge the disk.

**The argument.** The check only refuses, and deleting no longer depends on it or on any other cell. If it is got round, by a replica that is silent, of an earlier build or fuller than when it was asked, the replicas keep what they have and say why they wait, and the change can be taken back, which [may need room too](a-nearly-full-giver-died-in-its-step.md#taking-back-a-small-share).
A replica measures from the range that it holds, so a revision that it has not acted on can always be undone.

**Tests.** `TestReplicasChangePlacesOnlyIfTheyHaveRoom` has the refusal, the wait if it is got round, the way back, and a swap with the least room that passes. It replaces the two tests that demanded a swap with no room. `TestInitRefusesARecutThatAReplicaHasNoRoomFor` shows that `init` asks.
`TestAReplicaWithNoRoomToChangePlacesKeepsAllThatItHas` takes the place of the first fix's two tests of the store. The replacements of the scripts recuts/04, heirs/01 and heirs/04 want either a swap or a refusal with the cell in service, and then a swap once the disks are enlarged.

**Cost.** Beside other cells, replicas that are over half full can no longer change places, as they could in 0.4.0. One call to each replica of the cell.
