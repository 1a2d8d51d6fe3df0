# A failed backup left its objects

Found by a tester of 0.6.0, a model, as vault/11 and vault/13.

**How it showed.** They filled the place for good, or brought an erased value back after the run was overtaken.

**Cause.** Only the next run removed them, and it first needed a block for the root.

**Fix.** A failed run removes its objects, a run stops when its lock is taken, and a folder keeps a block for the root. Our first idea was that a refused commit has not landed. It may have, so only a later root decides.

**Test.** `TestFaults`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** One block, and up to a minute as a failed run ends.

**A folder that 0.6.0 had filled stayed full,** as a tester, a model, had read. It has no spare block, so no run could replace the root. A run that meets a full disk there now removes the garbage first.
That is safe because a folder's lock lasts as long as its process, so no earlier run can still commit. `TestFaults/an_inherited_full_place` fails without it, and a copy of vault/13 in which 0.6.0 fills the disk passes.

**One pass proved little.** A later run of vault/11 on a busy machine failed, with the erased value in an object of the overtaken run. By reading, our own fix had opened that race.
The lost lock cancelled an upload that the store had already received, and the run listed its objects before the store had saved that one.
An upload that has begun now gets 15 s more for its answer. `TestACancelledUploadEndsOnlyOnceTheStoreHasAnswered` fails without that. An interrupted backup to a bucket can take so much longer to exit.

A bucket whose quota a killed run had filled [needed a fix of its own](a-killed-backup-filled-a-quota-for-good.md).
