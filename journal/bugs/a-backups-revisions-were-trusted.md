# A backup's revisions were trusted

A lead of a reviewer, a model, who had only read the code.

**How it showed.** In the simulation, a fill from a backup that had the witnesses' last head counted as lossless, so the new log took any row above the backup's revision. Whoever can write to the place could lower that revision, and a late row would then revive a key. We did not forge one on real processes.

**Cause.** No head signs a revision.

**Fix.** A fill that reads any partition from a backup marks its copies as `recovered`, as nearly every such fill already did. No row is then saved until it names the label's version.

**Test.** `TestNoRowIsTakenOnTheWordOfABackupsRevision`, which fails without the fix.

**Cost.** After a recovery from a backup of the very last head, the account service must resolve a conflict for each label.

**What else we tried.** Signing revisions would change what a head is, and 0.6.0's backups would still lack that.

## A revision that was raised

The first fix left this half. Honest rows were `stale`, so publishing every account after the recovery exited with 0, and left the backup's key current.

**Fix.** A replica calls no row stale on the word of a revision that such a recovery brought. The row is in conflict, so the service reads it again. If it then names the version and is still lower, it is not late,
and the publisher calls it `invalid`, with the text that overrules the revision. Nothing is written in either step.

**Rejected.** Saving that row unasked would also publish the revoked keys of a source that was restored from an older backup than the directory. The two cases look alike, so somebody must choose.

**Test.** `TestNoRowIsStaleOnTheWordOfABackupsRevision` failed before, and runs the way on.

**Cost.** A late row costs its service one more read, until the label's conflict is resolved.

**A tester, a model, found two faults.** A phone's write and then a move dropped the label's mark, so the row was stale again. After such a recovery, every copy that no row has confirmed now counts as marked.
And a late row beside its label's current one was `invalid`. It is now stale if both are in one call. `TestAWriteAndAMoveDoNotConfirmABackupsRevision` failed on both.

**Two rows in different batches** were still a false `invalid`, which that tester had shown too. The publisher now takes a label's greatest revision from the whole request, however it cuts that into calls.
The command puts such a row off until every other has its outcome, and then sends it once more, so the log itself calls it stale. That costs one more reading of the file, and 8 bytes for each of those rows.
`TestALateRowIsStaleThoughItsLabelsCurrentRowGoesInAnotherCall` and `TestALateRowIsStaleThoughItsLabelsCurrentRowComesInALaterBatch` failed before.
A row in a request or a file of its own stays `invalid`, rightly: its `replaces` says that the source was read after the conflict, and had the lower revision then.
