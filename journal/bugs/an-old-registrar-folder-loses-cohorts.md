# A registrar's folder of 0.2.0 that was already old loses cohorts

Part of N18, class 1. It was argued in this journal and has no case. **It is open, and no fix is possible.**

Release 0.2.0 kept cohorts only on the registrar's disk until the list was frozen. Later releases copy that folder into the logs at their first start. If the folder had been restored from a backup before that start, the cohorts
enrolled since the backup are gone, and the log can retire without waiting for them.

Take two directories. In one, the operator enrolled `phones`, backed up, enrolled `drawer` and restored the backup. In the other, only `phones` was ever enrolled. At the upgrade they have the same bytes on the registrar's disk, in every log and
in the operator's folder, since 0.2.0 wrote an enrolment nowhere else. A device learns nothing from being enrolled either. So any program does the same in both, and in the second it must let the list be frozen.

We looked for a lesser defence. A device's statement is refused as "in no cohort" and counted in a metric, but so is that of any device that was never enrolled. `cohort freeze` prints the list, and the receipt publishes it,
so the operator, who alone knows, can compare it with their rosters. A directory that has run 0.3.0 or later on its registrar's latest folder is past this for good.

`TestAFolderThatWasOldAtTheUpgradeLosesNoCohort` builds the first directory, and is expected to fail.
