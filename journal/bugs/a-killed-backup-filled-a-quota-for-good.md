# A killed backup filled a bucket's quota for good

Found by a model that read [the fix for a full folder](a-failed-backup-left-its-objects.md).

**How it showed.** A run is killed after its objects have filled the quota. Every later run fails, and the last backup keeps the values that are erased meanwhile.

**Cause.** A bucket's lock can lapse, so a run that seems killed may only be paused. Only a new root kept it from committing, and so its objects could go only after a write. A full bucket refuses that write, and the lock's too.

**Options.**

- Removing the objects once the lock has lapsed would let the paused run commit a manifest with no objects, and then remove the last backup.
- A spare object, whose removal makes room for the root, works only if a quota is exact. SeaweedFS checks now and then, so a bucket can be any amount over.
- The third part argued that no safe fix exists. That was wrong, since a removal can stop a run as well as a write can.

**Fix.** A run's first object is its *permit*. Before it commits it writes a *claim*, and then checks that the permit is still there. A run whose lock or first root is refused removes that permit, and then looks for the claim.
If there is none, and the root is then unchanged, it removes the rest and starts again. It also removes the garbage of runs that have committed or were overtaken, which never needed a write.

**Argument.** Each side changes one object and then reads the other's. A store whose reads follow its writes, as the root already needs, shows at least one of them the other's change. So either the run does not commit, or its objects stay.
A claim goes only once the root has changed, or once its own run has given up before sending a commit. The second reading of the root covers the first case. The last backup's objects are never candidates, and no step rests on the lock or a clock.
A run that is killed while it makes room leaves a span with no permit and no claim, which the next treats alike. Runs of 0.6.0 check no permit, so their objects stay. Their numbers tell them apart.

An upload that was repeated could arrive twice, and bring a permit back. So a run also checks that all its objects are listed. That left one order open:
the duplicate is over a minute late, and both it and the woken run's claim are accepted by the bucket that has just refused a write, between the other run's look for the claim and its first removal.
It would destroy the backup. So each attempt at the permit now has a span of its own, and a late one belongs to no run. `TestAnUploadThatIsRenamedGoesOnceToEachName` fails without that.
The same order is still possible behind a proxy that repeats an upload by itself, and has an expected failure. A second, conditional write of the permit would only narrow it again.
We kept the fix: the old bug needed just one kill near the quota, and then stopped every backup and kept erased values. A model that had not written the renaming reviewed it.

**What still needs the operator.** The objects of a run of 0.6.0, and of one that ended between its claim and its commit, cannot safely go unasked. The refusal names them, and says to end every backup first.

**Tests.** `TestARunFreesABucketWhoseQuotaAKilledRunHasFilled` was the expected failure. It now also kills a run at each write, and follows the refusal's advice at the one step that needs it.
`TestMakingRoomTakesNothingFromARunThatCommits` pauses both runs at every pair of calls. We took out six conditions of the fix, one at a time, and a test in `quota_test.go` failed for each. `TestBackupSeeds` now has runs that meet a full place.

**A fault of this fix.** A run that had been stopped so, and then missed one of its own objects, said that the backup was damaged. Nothing was lost. Seeds 187 and 226 of `TestBackupSeeds` showed it.
Such a run now finds its permit gone, and says that another backup is writing. The test of paused runs checks that too, and fails without it.

**On real processes.** A run was killed with 4.7 MB in a bucket of SeaweedFS, which then got a quota of 1 MB. 0.6.0 failed and removed nothing. This release removed those objects, and exited with 1.
SeaweedFS counts removed bytes until its next vacuum, which our first script had left out. After that a run succeeded, passed `backup check`, and dropped a value that had been erased meanwhile.

**Cost.** Each run makes two more small writes, two removals, a read and a listing. A run whose first write fails for any other reason also stops a paused run, as it would have by succeeding. 0.6.0 takes both new objects for garbage, so the format keeps its number.
