# `up` vouched for a restored folder

An outside tester, a model, showed this (argued/12, K38). Plain `keyferry up` on a restored folder forked the log.

**Cause.** `up` vouched whenever the witnesses' disks agreed with the sequencers', as they always do in a whole copy.

**Fix.** A witness counts only if some file of its folder last changed before the log's latest head, and none was backdated since.
A copy is made after its last head, so it fails that test. This needs no stamp, so it covers folders of earlier releases.

A reviewer, a model, got past that by restoring only the files whose contents differ. So the witness's state must also have last changed within a minute of that head.
A restore of that kind within the minute still passes.

**Cost and limit.** A copied folder needs `--vouch` once, and so may one whose permissions were changed. A snapshot of the file system
keeps the times of change, and is still not noticed.

**Test.** `TestARestoredFolderStartsOnlyOnTheOperatorsWord`. It fails without the fix, and the case passes.
