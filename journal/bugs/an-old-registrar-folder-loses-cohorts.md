# A registrar's folder of 0.2.0 that was already old lost cohorts

Part of N18, class 1. It was argued in this journal and has no case. **Fixed by refusing the freeze until the operator has counted.**

**How it showed.** Release 0.2.0 kept cohorts only on the registrar's disk until the list was frozen. Later releases copy that folder into the logs at their first start. If the folder had been restored from a backup before that start, the cohorts
enrolled since the backup were gone, `cohort freeze` succeeded, and the log could retire without waiting for them.

**Our wrong conclusion.** Take two directories. In one, the operator enrolled `phones`, backed up, enrolled `drawer` and restored the backup. In the other, only `phones` was ever enrolled. They have the same bytes everywhere, so any program does the
same in both. We went on: "in the second it must let the list be frozen, so no fix is possible". It need not. It can refuse in both, and ask the one party that knows.

**Fix.** A list with cohorts that the logs did not see enrolled is frozen only on the operator's own count. Before the registrar copies such a cohort into the logs, it writes a record of the series `imported-1`. The mark is in the logs, so it outlasts a crash and the
registrar's disk. `cohort freeze` reads it, and is refused until `--cohorts N` matches. The refusal does not say the number. A cohort that is missing is simply enrolled again. A list that is frozen already is past help, and is not refused.

**What that left open.** The mark is missing where 0.3.0 or 0.4.0 copied the folder, and where the folder went back to before its first cohort and the operator then enrolled some and forgot others.
We first left the flag optional there, so as not to change the runbook's command for a state that only 0.2.0 could bring about. But a log that retires on too short a list cannot be brought back, and a flag costs a minute.

**The second fix.** The count is needed wherever nothing rules a loss out.

- **A directory that an earlier release made.** None recorded which release that was. The manifest already tells whether it was 0.5.0 or later, since it keeps two digests of each revision that such a release saved, and one of any other. So there is no new format,
  and a directory from the first build of 0.5.0 is known too. An `init` of 0.4.0 drops those digests, which errs towards asking.
- **A log that a notice ends.** We found this one while looking for the same mistake elsewhere. After a seal, enrolments go to the successor. If that is recovered from a backup and the registrar's disk has gone with it, the later cohorts are gone and no mark is written.
  `TestRecoveryCarriesASealedLogsRecords` froze in just that state, and now expects the refusal first.

We then lost a cohort with the real 0.2.0, and ran 0.4.0 on that folder. This release refused the freeze, and again at the right count until the cohort was enrolled. It asks in folders of 0.3.0 and 0.4.0, and not in one of the first build of 0.5.0.

**What lost.** A mark for each log would spare an old directory the count from its second move on, but needs a new field in a file that two earlier builds rewrite.

**Cost.** One call and one read in `cohort freeze`, not measured. Just after the registrar's start it may exit with 3 where it used to wait. A script for a directory of 0.4.0 or before needs the flag, which the changelog says.

**Tests.** `TestAFolderThatWasOldAtTheUpgradeLosesNoCohort`, `TestAFolderThatWentBackBeforeItsFirstCohortLosesNone`, `TestOnlyADirectoryThatThisReleaseMadeIsKnownToHaveEveryCohort`,
`TestARecoveryMayHaveLostOnlyTheCohortsOfTheLogsThatItEnds` and the script `uncounted`.
