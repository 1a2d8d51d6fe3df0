# Another directory's notice was believed

**Found** by a tester, a model: leads/10. A notice from staging, under the same recovery keys, told phones of a lost log. It could also hide `Reverted`, as the tester suspected.

**Cause.** Any signed notice passed for one from before the app's first log, and displaced the app's own.

**Fix.** An archived notice of that kind gives its caveats only if the directory records the final head of the log that it began. The list of the app's own notice is always read.

**Test:** `TestAnotherDirectorysNoticeTellsOfNoLoss` and `TestAnotherDirectorysNoticeHidesNoListedValue`. Each fails on 0.6.0.

**Cost.** One lookup in each `Monitor`, while such a notice has an untold loss.
