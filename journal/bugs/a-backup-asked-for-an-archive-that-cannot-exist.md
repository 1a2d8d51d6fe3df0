# A backup asked for an archive that cannot exist

A lead from an earlier tester, shown by the tester of the operator's tools. Both are models.

**How it showed.** After `recover --lost new`, every backup exited with 3, and its copy of that log never lapsed.

**Cause.** A notice that ends a log at size zero was read as no word of that log.

**Fix.** Such a log needs no archive, so its copy is retained for the usual time and then goes.

**Test.** `TestALogOfWhichANoticeKeepsNothingNeedsNoArchive`, which fails without the fix. The tester's script and its control pass.

**Cost.** None.
