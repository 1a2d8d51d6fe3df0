# The hand-over of partitions had no one rule

Class 1. The gaps that [four testers' finds](a-new-holder-vouched-for-unread-files.md) had left argued, and two that we found by reading. Shown by a model, in tests of the store. The ledger tester, a model,
meanwhile showed on real processes that a holder with a removed delta never repaired itself (ledger/02, class 3), which has the same cause.

**How it showed.** The old holder deleted its copy although the new one could not have restarted: a segment of its journal, its log tree or its manifest was gone, a file had been replaced under its name, or it was itself waiting
and lacked a file. A replica that gave up all its partitions also never asked whether the new holder was on its own branch of the log. And a waiting holder counted epochs that a killed process had not synced.

**Cause.** A holder answered from what it remembered and had open. Each fix had added one more thing for it to look at, in two versions, for an open store and for a waiting one. What it claimed also changed during a salvage, in three places.

**Fix.** One rule: *a replica drops a partition only when it is not given it, and one that is given it has just opened it by name and verified it.* The call `clone-vouch` runs the code of `fsck` on the folder, for an eighth of its partitions at a time,
the same way in a store and in a salvage. A salvage now has one range for life, so what it keeps never changes: a new revision ends it, and the folder is opened again. A drop ends it too. Files are dropped in one function, `dropOutside`.

**The argument.** Say that A drops p on B's word. A stopped keeping p before it asked, and keeps it again only in a later store or salvage, which begins after the drop. B saw that it keeps p, and then found p in its folder, of A's history,
with all of A's epochs. If B drops p in turn, it first stops keeping it, which is later than that, and asks somebody who must then find p on a disk. That is not A, unless A has a new copy. So the last replica to be asked still has p, whatever revisions each runs.
What B found is durable, because it must reach the epochs that B had synced before it looked, and a salvage syncs the journal as it opens. Anything that a restart would miss, the check misses too, since they are one function.

A running store changes its folder while it is read. It holds off merges and trimming while the files are opened and the journal is replayed, so a failure is real, and starts a repair. That needed a lock of its own: a merge holds the old one while it waits for a head,
and in an only cell that head waits for the asker's vote. A waiting holder that fails repairs itself too, before it waits again.

**What is left.** Damage after the check hits a single copy, as at any later time. The check reads through the system's cache. A holder of 0.4.0 cannot vouch, so a re-cut waits for its upgrade.
We also answered `clone-reread`, which only 94e73df asks, and have removed it. That build is no release, and the call stored nothing, so its folders open as before. A giver that still runs it keeps its partitions until it is upgraded.

**Tests.** `TestAPartitionIsNotGivenUpToAHolderThatCouldNotRestart` flips, removes and replaces each of a holder's files, running and waiting. It takes the place of two tests that did four of those 54 things. Also `TestAPartitionIsNotGivenUpToAHolderOnAnotherBranch` and
`TestAHolderThatFailsToVouchRepairsItself`. The unsynced epochs have no test. The case "giving it up" of `TestAPartitionIsGivenUpOnlyToAHolderThatKeepsIt` had a holder that was in fact given the partitions, and passed only because it had not begun its repair. Its holder now gives them up.

**The seeds.** `TestDiskSeeds` now also spoils a new holder's files before the hand-over, re-cuts with full disks, keeps a replica silent across revisions, takes changes back, and lets replicas act on different revisions. We took each part of the rule out in turn.

| Without | Seeds that fail |
| --- | --- |
| Any check of the folder | 21 of 200 |
| The reading of every byte | 11 of 200 |
| A waiting holder's repair after it has failed | 4 of 200 |
| The asker's last epoch | 4 of 200 |
| A holder's catching up with its giver | 1 of 200 |
| The refusal to vouch for what it is giving up | 2 of 901 |

The last takes two replicas that ask each other at the same moment, and no seed caught it until they were paused and let go together. With the rule whole, about 8,300 fresh seeds passed, over four commits. So did the testers' scripts, the cases of this area, and 83 rounds of the last-copy tester's fuzzer on real processes.
In 47 of those, replicas ran 155f384 or 94e73df at random, and were upgraded at the end of each round.

Later runs, of about 9,000 more over three commits, had two failures. One was [a fault in a fix](a-nearly-full-giver-died-in-its-step.md#three-faults-in-the-second-fix). In the other, 1023404, a power cut that was set for a copy came due during the final reads, and the only cell rightly refused one.
The test now withdraws such cuts once every replica is whole after the last blow.
The helper for the operator's commands, a model, checked that change by reading, and accepts it. Each blow and its repair are judged first, with the cuts still armed, and no limit, draw or rule has changed. Only the final save and reads no longer meet a stray cut.

**Cost.** The new holder verifies what it gained once more, and replays its journal and verifies its log tree up to nine times. It does not merge during a replay. Adding a replica took [1.1 s in place of 0.4.0's 0.6](replicas-deleted-the-last-copy.md#what-it-costs), with every fix together. This one was not timed by itself.

**A lead that we left.** Outside a re-cut, a running replica does not notice that one of its files was removed, until its next start. Looking would be cheap. But the repair would close the file, which in an only cell is then the last copy.
The backups tester, a model, also saw `fsck` pass a young replica whose journal was gone, with "no head yet". That folder is byte for byte a new replica's, so it counts as an old disk, and catches up.

**Wrong guesses.** A waiting holder that had failed at first ran its own check again, to see whether it needed a repair. With the last segment of the journal removed that check passes, on an older store. It now believes the failure.
We had hoped for less code. The rule is shorter, but [dropping without room](a-nearly-full-giver-died-in-its-step.md) and [changing places](full-replicas-cannot-change-places.md) came with it. The second has since gone again.
