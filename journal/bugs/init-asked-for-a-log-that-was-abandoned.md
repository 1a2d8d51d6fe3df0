# `init` asked for the log that a recovery had abandoned

**Found** by the operator's tester, a model.

**How it showed.** With a sealed log and its successor both dead, step 9 failed on a refused connection, and named no way on.

**Cause.** `init` asks whether the sealed log has retired, first without the logs that leave and then with them. The second silence replaced the first refusal, which had the advice. The search for that record also stopped at the first silent log.

**Fix.** The second asking can only turn a refusal into consent. After a silent log, the later ones are asked for the record directly.

**Test:** `TestInitNamesAWayOnForASealedLogThatDiedWithItsAbandonedSuccessor` and `TestALogThatIsDownDoesNotHideALaterOnesWordOfARetirement`.

**Cost.** Each silent log is still waited for.
