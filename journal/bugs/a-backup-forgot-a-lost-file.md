# A backup forgot a lost file

Found by a tester of 0.6.0, a model, as admitted/21.

**How it showed.** One run named the file. Later runs and the check passed.

**Cause.** The next manifest left the file out.

**Fix.** The manifest names it until it is back, or `--give-up` names it.

**Test.** `TestFaults/a_file_is_lost`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** Deleting the object no longer gives a file up.
