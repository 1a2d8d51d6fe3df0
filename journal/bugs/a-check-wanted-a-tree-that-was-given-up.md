# A backup's check wanted a tree that had been given up

**Class 3.** Found by the recovery's tester, a model, as recov-02.

**How it showed.** A recovery gave up a sealed log's tree with `--lost`. Every later `backup check` then failed as for damage, and advised a flag that it lacks.

**Cause.** The notice still gives that log's end, so the rehearsal asked for its tree, and the check of archives for its tiles. Nothing remembered the operator's choice.

**Fix.** The fill's note in the trail already shows it: the log is among those abandoned, and not among those read. If that fill's notice was published, a later recovery or rehearsal does without the tree. It still exports the tree if some copy has it.
The check excuses only missing files of that log's archive, and no damaged ones.

**Test.** `TestABackupPassesItsCheckOnceARecoveryHasGivenUpASealedLog`, on real nodes. It fails without the fix.

**Cost.** None.
