# An earlier cluster file started a retired log again, empty

nightshift/01, class 1, found by a tester of the operator's commands, a model.

**How it showed.** A log had retired, and its sequencers' bundles were still in the operator's folder. `init` with the cluster file from before the retirement exited with 0, and said to copy them out. They still held the empty log, and a new log waits for no witness.
So it signed from head 1 under its old keys. A new installation was told that every account was absent, and lost the update that it saved there.

**Cause.** The refusal of a log that comes back without its data applied only to one that had left the file altogether. A retired log keeps its name there.

**Fix.** It applies to any log that had no sequencers in the revision before. One of them must run or have its data. And no other may have the empty log in its bundle, since two of those would be a majority.

**What lost.** Refusing every return is simpler. But the `init` of 0.4.0 could take a live log's sequencers out, and putting them back is the repair.

**Test.** `TestAnEarlierClusterFileGivesAnEndedLogNoEmptyStart`.

**Cost.** None for other changes.

## An abandoned log that still has its data

guards/01, class 1, found by the tester of that fix, a model. Release 0.4.0 has it too.

After step 9 of a recovery and an `erase`, `init` or `up` with the earlier cluster file exits with 0. The abandoned log then gives the erased value to a phone that has not heard the notice, and saves an update that is lost.
The refusal above is only of an empty return, and the record of missed erasures hides only a sealed log's past. Now a log that the folder's notice ends never gets its sequencers back. The test is `TestAnEarlierClusterFileDoesNotStartAnAbandonedLog`.

## Sequencers that were started empty

refusals/01, class 1, found by another tester of that fix, a model. Release 0.4.0 has it too.

The first refusal ends with "otherwise start them". An operator who did so from the first bundles had empty sequencers that answered, and `init` took an answer for proof that the log existed.
That was the third fault in one place, and all three came of judging by the log's own nodes. `init` now asks the later logs whether this one has ended, as it does before it lets go of sequencers.
If they are silent, the earlier checks alone decide, since a repair must stay possible. The end of `TestASealedLogThatIsLostCanLeaveTheClusterFile` fails without it.

**Cost.** A sealed log's true sequencers can no longer come back either. It has no use for them.

## A first bundle that is started by hand

The entry's first fix left this. Where nodes run elsewhere, their bundles in the operator's folder keep the empty log. Copied out again after the retirement, with no `init`, they started it afresh.

**Fix.** Every `init` and `rotate` takes the empty log out of the bundles of nodes that have left the cluster file. Such a sequencer then waits for peers, as on a new disk.

**The argument.** It removes a folder's log only if that reads whole, at term 1, with no entry and no head. That is what `init` wrote: a sequencer that has voted or stored anything has a later term. Nor could it be of use again,
since `init` already refuses to put a sequencer back whose bundle holds it. A removal that is cut short leaves a damaged folder or none, and neither starts a log. The helper for storage, a model, read the change and its tests, and accepted them.

**What is left.** A copy of a first bundle that is kept elsewhere, and the bundles of a log that is still in the file. Any cell or witness with a head halts such a start. If all of them are emptied too, nothing tells it from the first start.
That is a restore of the whole log, [where the promises end](../../docs/security.md#assumptions).

**Test.** `TestARemovedSequencersFolderCannotStartItsLogAfresh`. The entry's first test now puts the empty logs back, as an earlier release leaves them.

**Cost.** Each `init` reads the data of removed sequencers that is still in its folder.
