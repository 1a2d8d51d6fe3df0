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

## The second fix: a drop needs no merge

The two paragraphs on what is left no longer hold. Dropping partitions had been a whole repair to a smaller range, with a new log tree, a merge of everything and a new journal. None of that is needed. The replica now writes a manifest with the smaller range
and removes the files, and a replay passes over the slices of other partitions. It stays at its own head, and catches up as after any restart.

The journal must still lose those slices, since an erasure of their values would never reach this replica. So `Open` rewrites it before the store is used. A segment that does not fit in half the free disk is taken from its end: the last epochs become a new segment,
and the old file is cut short.

**The argument.** The manifest is the commit, and is written only after the vouch. Each piece is durable before the old file is cut, and the log tree is flushed first, since a start trusts that file up to the last segment. A crash leaves wider epochs or two segments that overlap.
A replay takes both, reading the later segment where they do, and the next `Open` finishes the job. So `fsck` and `recover` can read the folder at every point. It still calls a segment that ends before its predecessor damaged, and cuts nothing until the whole journal has been replayed.
No format changes. An earlier build would take a folder that crashed half way for damaged. 94e73df repairs it, and 0.4.0 copies it afresh.

Gaining partitions still needs the merge, since a journal has one range. The replica now brings its gains forward first, and touches its own partitions only if there is room for their changes, going by their size in memory. So a gain that waits can be taken back.
A new revision also ends the salvage. Before, a change that was taken back still ran a whole repair, which needed the room that was lacking.

**What is left.** With no room for even one epoch the replica waits, and lends its files. A replica that has handed partitions over and is then given them back is gaining, and needs that room.

**Tests.** `TestANearlyFullReplicaCanHandPartitionsOver` has lost its mark. It now also opens the store, with an epoch that awaits its head, and looks for the dropped values. `TestAGiverWithNoRoomToEmptyItsJournalWaits` demanded the wait in that same state, so
`TestAGiverWithNoRoomForOneEpochWaits` and `TestAGainWithNoRoomToEmptyTheJournalCanBeTakenBack` replace it. `TestAHandOverSurvivesAPowerCutAnywhere` fails if the overlap or the flush is taken out.

**Two scripts no longer fit.** That of handover/02 waits for the replica to lack room, which it no longer does. That of recuts/01 takes a partition with no file for lost, but a small one is now only in the giver's journal. The first's replacement leaves the replica
so little room that it does wait, and the second's judges by `fsck` and lookups.

**What we weighed.** Leaving the wide epochs until they are trimmed is less code, but a quiet log never trims. Rewriting the journal before the manifest needs no tolerance in the replay, but a crash then leaves no whole store.

### Three faults in the second fix

The heirs tester, a model, showed them on real processes. They were in no release.

**heirs/02, class 2.** A replica was killed twice while it rewrote its journal. The first kill left two segments that overlap. The next start began with the later one, split it again for lack of room, and so left it ending before the earlier one, which counts as damage.
No record was lost, but the repair needed the room that the replica lacked. Overlaps are now cut off before anything is rewritten, and a segment that is already narrow is left alone. Our test had cut the power only once. `TestAHandOverSurvivesTwoPowerCuts`.

**heirs/03, class 3.** With too little room even for a piece, `Open` fell back on a whole repair, and the replica went on waiting for the room of that. A salvage whose store is whole but for the wide epochs now has `Open` try again, as soon as there is room for twice its longest record.
Our first version waited for any more room than it first saw, which would never come if the disk had been enlarged just before. The second no longer tried the repair at all, and broke `TestAReplicaIsAddedToACellWhoseDisksAreFilling`: where one epoch is huge and all is merged, the repair needs less room. `TestAGiverGoesOnOnceItHasRoomForAFewEpochs`.

**heirs/05, class 2,** came with that second version. A kill at the end of a gain leaves the new journal, with a wider epoch, overlapping the old one. The replay passed over it, so `Open` saw nothing to rewrite, while the salvage did and handed back to `Open` for ever.
Had the change been taken back, that epoch's values would also have stayed. A replay now reads the later segment where two overlap, which is the one that remains. `TestAGainSurvivesAPowerCutAnywhere`. One of 4,000 fresh seeds, 1012790, met the same loop.

### Taking back a drop that has finished

The find gains/01, class 3, of the gains tester, a model. It is handover/02's story once the drop succeeds, and 0.4.0 gets through it by deleting first. The replica must gain its old partitions again, and a gain needs room to merge what only its journal has.
So it waits on the disk that once held them all, until that is enlarged or the neighbour is put back. It matters where the journal is a large part of the folder, which is in small logs.

We had thought that a cure must let the journal's old epochs be narrower than the store. It was enough to change the order. The gains came first, so the disk held them, the journal and its merged copy all at once.

**Fix.** If a gain lacks room, and the replica has nothing to drop, it first makes a step of its own: it merges the journal at its own head, starts a new one, and then gains with that room. The room for a merge was also put at the changes' memory, which in a small store was 2.3 times
their files. It is now at most an eighth over the files and the journal together. What still does not fit is [refused by `init`](full-replicas-cannot-change-places.md#the-second-fix-init-refuses).

**The argument.** The step is an ordinary repair whose only source is the folder. So each partition is verified and agrees with the folder's last head before it is written, no file gets ahead of the journal, and the folder is a whole store at every point.
The old journal goes only once the new one is durable, with the epoch that awaits its head. If anything is damaged or missing the step has no donor, and removes nothing. It cannot repeat, since the new journal has no epoch with a head.
A replica that still has to drop does not take it: a merge that filled the disk would leave no room for the drop, as in heirs/04.

**Tests.** `TestANearlyFullReplicaCanTakeBackWhatItHandedOver` has lost its mark, and the tester's script passes unchanged. Also `TestAGainThatFirstEmptiesItsJournalSurvivesAPowerCutAnywhere` and `TestTheRoomThatAReplicaAsksForIsEnough`. In that test's six small stores the true need was 50 to 100% of the estimate.
`TestDiskSeeds` now ends some seeds by shrinking a cell whose disks are full, with power cuts. In 60 seeds the new step had room five times.
That blow at first failed 14 of 4,200 seeds by a mistake of its own: it added a replica under the name of one that an earlier blow had killed, and never started it. It now does, with that old disk.

**Cost.** Only where room is short: one failed attempt, and one more copy of the log tree and check of its own partitions. Peers that were behind can no longer read that journal, as after any gain. Not timed.

### Taking back a small share

The find room/04, class 3, of the room tester, a model. We had taken the whole bug for fixed. But merging the journal needs room for a copy of all that was kept, which a drop of half frees, and one of a fifth does not. And `init` did not object to taking back a re-cut that has not finished,
since the cell is then out of service either way. So three replicas on disks that are 70% full of journal, given a fourth that never comes and then not, waited until a disk was enlarged. Nothing was lost.

| Weighed | Why not |
| --- | --- |
| Refuse a re-cut whose way back would not fit | Adding replicas is the way out of a full disk, and this would refuse it just then. |
| Merge and trim the journal a stretch at a time | It does nothing where a few large epochs are most of it, as after an import. |
| Take each merged partition's slices out of the journal, or widen the journal in place | Its epochs would differ in range from the store, or from what peers are owed. Three of our bugs came from rewriting it in place, and there was no time to test another such change. |

**Fix.** `init` no longer exempts a cell in which a replica is `copying`, so it checks the way back like any other re-cut. It says to enlarge the disk, or to start the new replicas. A replica that has dropped one end of its range and waits to drop the other answers too,
from the check that its folder passed when it began to wait. So the question costs it no replay and no memory.

This is a refusal, and not the cure that was weighed above. The cell stays out of service until the operator takes one of those two ways, where 0.4.0 got back by deleting first. A replica that is stopped, or in the middle of a step, still does not object, and may then wait.
We also weighed having a giver drop nothing until the whole cell has its partitions, which makes the way back free. But one dead replica would then keep every giver of its cell out of service.

**The argument.** The check only refuses. The exemption was for replicas that had failed to change places, but those still hold the ranges that they would be given, and so ask for nothing.

**Our first version passed too soon.** On real processes the least disk that passed was not enough, since the headroom below was added only to the size after the change, and here the peak is the merge before it. It is now added to the peak.

**Tests.** `TestTakingBackARecutThatHasNotFinishedIsCheckedToo` and `TestAReplicaSaysWhatRoomItNeedsToTakeBackASmallShare` replace the expected failure, which had demanded a way back with no room. Each fails without its part of the fix.
On real processes both kinds of giver stayed `copying` before, and are now refused. Starting the missing replica then ended the re-cut. With the disk enlarged by 1% at a time until `init` passed, the cell was back in service in six runs of six.

A reviewer, a model that did not write the fix, read it and found the new tests a fair replacement. A swap that is half done can be refused in both directions, and then only a larger disk passes.

**Cost.** The estimate can refuse a way back that would have fitted. In those runs it wanted a disk 2 to 5% larger than one that was seen to do.

The tester also saw a re-cut that `init` had passed leave a disk with no byte free, so that the replica exited at its next epoch. The estimate now adds a sixteenth to the size after the change. `TestAReplicaAsksForMoreRoomThanItsGainsFill`.
Its reviewer, a model that had not written it, found it sound for that, and too little for the peak, as above.

**Runs.** Seeds 1,400,000 to 1,419,999 of `TestDiskSeeds` pass on 4f39d4c, and 7,700,000 to 7,719,999 on acfe4bf4. No seed asks for the estimate. The gains tester's fuzzer ran 89 rounds of re-cuts on real processes, with the refusal got round, and lost nothing.
A replica exited there, at each start, while its disk lacked only the rounding of a copy's blocks. That fuzzer's variant with power cuts twice failed to mount its own disk again, so it has no result on this code.
