# A registrar's folder of 0.2.0 that was already old lost cohorts

Part of N18, class 1. It was argued in this journal and has no case. **Fixed by refusing the freeze, wherever this release can tell that 0.2.0 took part. Open elsewhere.**

**How it showed.** Release 0.2.0 kept cohorts only on the registrar's disk until the list was frozen. Later releases copy that folder into the logs at their first start. If the folder had been restored from a backup before that start, the cohorts
enrolled since the backup were gone, `cohort freeze` succeeded, and the log could retire without waiting for them.

**Our wrong conclusion.** Take two directories. In one, the operator enrolled `phones`, backed up, enrolled `drawer` and restored the backup. In the other, only `phones` was ever enrolled. They have the same bytes everywhere, so any program does the
same in both. We went on: "in the second it must let the list be frozen, so no fix is possible". It need not. It can refuse in both, and ask the one party that knows.

**Fix.** A list with cohorts that the logs did not see enrolled is frozen only on the operator's own count. Before the registrar copies such a cohort into the logs, it writes a record of the series `imported-1`. The mark is in the logs, so it outlasts a crash and the
registrar's disk. `cohort freeze` reads it, and is refused until `--cohorts N` matches. The refusal does not say the number. A cohort that is missing is simply enrolled again. A list that is frozen already is past help, and is not refused.

**What stays open.** Both are in the changelog's steps for 0.2.0, and `TestAFolderThatWentBackBeforeItsFirstCohortLosesNone` is expected to fail.

- Release 0.3.0 or 0.4.0 has copied the folder. It left no mark, and its records are those of an ordinary enrolment.
- The folder went back to before the first cohort. `cohort freeze` is then refused for want of any, but not once the operator has enrolled some and forgotten others.

To cover those, every freeze in every directory that an earlier release made would need the count. That breaks the runbook's command for all of them, for a state that only 0.2.0 could bring about, so we left the flag optional there.

**Cost.** One call and one read in `cohort freeze`, not measured. Just after the registrar's start it may exit with 3 where it used to wait.

**Test.** `TestAFolderThatWasOldAtTheUpgradeLosesNoCohort`.
