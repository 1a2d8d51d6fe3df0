# A backup's revisions were trusted

A lead of a reviewer, a model, who had only read the code.

**How it showed.** In the simulation, a fill from a backup that had the witnesses' last head counted as lossless, so the new log took any row above the backup's revision. Whoever can write to the place could lower that revision, and a late row would then revive a key. We did not forge one on real processes.

**Cause.** No head signs a revision.

**Fix.** A fill that reads any partition from a backup marks its copies as `recovered`, as nearly every such fill already did. No row is then saved until it names the label's version.

**Test.** `TestNoRowIsTakenOnTheWordOfABackupsRevision`, which fails without the fix.

**Cost.** After a recovery from a backup of the very last head, the account service must resolve a conflict for each label.

**What else we tried.** Signing revisions would change what a head is, and 0.6.0's backups would still lack that.

**What is left.** A revision that was raised makes honest rows `stale`. Their caller sees that, and can overrule it.
