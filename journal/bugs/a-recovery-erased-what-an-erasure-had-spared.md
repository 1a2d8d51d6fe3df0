# A recovery erased a value that the erasure had spared

**Class 1.** Argued by the author of the trail's earlier fix, a model, and shown later by another.

**How it showed.** An owner saves again, or a label signs up, while `erase` is still running. The log keeps that value and serves it. A recovery, even years later and from a whole copy, put a mark of erasure in its place.
We had thought that it took a file of many batches. The test shows it with one batch too, since a replica answers a period or two after it has written the mark.

**Cause.** The trail had one head for each log, that of the last batch, and took all that came before it for erased.

**Fix.** The label's holder now says where the erasure ends for each label: at the head that it answers with, or just before the first value that still opens there. The trail lists the labels that end sooner than the log's head.

**Argument.** The holder reads that from its store, at a signed head that shows the erasure. An erasure destroys all earlier versions, so those that open are the last ones. Hence every user's value up to that head is gone from the log, and
none after it was touched by this call. The earlier rule of times and positions is then applied to that head, and on the erasure's own branch it is exactly the position. So a recovery erases just what the log did, wherever its copy ends.
The head is as fresh as before unless a value was spared, so another branch is judged as before.

**Test.** `TestAValueSavedDuringAnErasureFaresTheSameInARecovery` saves sixteen labels at different moments of one command. It compares the log with a recovery from a copy made during the command, and from one made after it. All four parts failed before.

**Cost.** One more read of each label in an erasure, two bytes for each item in any other answer to `put`, and up to a line for each label and log in the trail. Not measured. The entry keeps its version, since an earlier command that
ignores the field does what it did before. An erasure is only as exact as before for a label whose replica has not been upgraded.

**What lost.** One head for each batch leaves the period or two. Trusting any copy that reaches the erasure's head fails for a backup made during the command. Erasing twice, and recording the first head, lets an erased value come back from a backup made in between.

**What is left.** A command that was killed, or that failed in a log, has no head there, and covers what is older than its start by the earliest clock that it saw. If it saw no log at all, that is the operator's own.
