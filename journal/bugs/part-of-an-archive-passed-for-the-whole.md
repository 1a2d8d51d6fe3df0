# Part of an archive passed for the whole

Found by the disks' tester, a model, on real processes. The backups' tester, also a model, had the leads of the flipped bit and of the kept log.

**How it showed.** A backup dropped a retired log while the folder's copy of its archive had no tiles, and exited with 0. A flipped bit in an archive's index passed `backup check`. Looking for the same mistake, we found that a recovery took an archive with a missing middle tile for whole.

**Cause.** Each inferred the archive from a substitute: that its folder exists, or its first and last tiles.

**Fix.** `init`, `recover`, `backup` and `backup check` share `retire.VerifyTiles`. A run also reads back a log that it can only keep, which it had never done.

**Why it is safe.** A run decides last, and reads the archive from the place's objects that its own manifest names. So the commit that drops the log is the one that holds a verified archive.

**Test.** `TestARetiredLogGoesOnlyOnceTheBackupHasItsWholeArchive`, `TestARunReportsDamageInALogThatItOnlyKeeps` and `TestARecoveryCompletesAnArchiveThatLacksATile`. Each fails without its check. The tester's script passes. The earlier test of a retired log used a made-up index, which is now refused, so that half of it moved to the first of these.

**Cost.** A recovery and a check read every tile of each archive. A run reads them only when a log may go.
