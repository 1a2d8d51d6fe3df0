# An app's bundle could not verify a later receipt

R3 and C14, class 3. Found by two testers, both models: life/03 and fringe/01.

**How it showed.** With the `public.json` that an app had shipped, `receipt verify` failed for the second move's receipt, and for one that followed a recovery with hybrid keys.

**Cause.** The folder began at the retiring log, and had the notice only as the log records it, without hybrid signatures. A phone gets from its bundle to both by seals and published notices, and a verifier had neither.

**Fix.** The folder also has each earlier log's seal, and each published notice. A verifier first extends its bundle by those that verify. Earlier verifiers pass over the new files.

**The argument.** A log is added only by a seal that verifies under a log already trusted, or by a notice that the bundle's keys approve. Those are the steps that verifiers already took after the retiring log.
As there, no pin is checked. A seal that neither an archive nor a replica can supply is left out, and verifying then fails as before.

**Tests.** `TestALaterLogsReceiptVerifiesWithTheFirstLogAlone` and `TestAReceiptAfterARecoveryVerifiesByThePublishedNotice`, which both failed without the fix.
We ran an adapted copy of life/03, whose `cohort freeze` names its `--log`, as another fix now requires.
