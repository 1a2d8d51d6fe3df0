# `Monitor` needed a log that nobody could yet be sent to

Case apps/08, class 3. Found by the tester of apps, a model.

**How it showed.** After a trial of 1%, the new log went down. `Monitor` was refused on every phone, although the runbook says that labels which have not moved are unaffected.

**Cause.** A phone watches the successor for the record of the final head, from the moment that it learns of it. We had argued that it must. That holds only once a distinguished entry names the successor.

**Fix.** `Monitor` still asks the successor, but does not fail for its refusal if all of these hold: the device has checked the old log's last distinguished entry, which lacks the record; it knows of no seal or final head; and it has no label
or contact to check in the successor. That lasts for up to a window after `migrate start`. [After that no fix is possible](what-no-client-can-tell.md).

**Argument.** A contact gets to the successor by a tombstone or a seal. The owner meets a tombstone in the old log, and then has a duty in the successor. A seal is either flagged for the contact, or confirmed by a distinguished entry, which the owner
checks, and which ends the excuse. Nothing is skipped for good, since the owner reads the successor from its first entry. The log cannot keep the excuse going, because a window brings a distinguished entry, and a record that vanishes is an alarm.
The logs may be checked side by side, so the excuse is judged again at the end.

**A wrong guess.** We first went by the stored flag `Announced`. Monitoring sets that only as it closes the log, so the excuse never ended. The test of the refusals caught it, and 3,000 seeds of the search did not catch its planted twin. The search has
a new story, in one seed of nine, that takes a seal back and keeps the successor from the owner. Its other traces are as they were.

**Tests.** `TestMonitorSucceedsWhileASuccessorThatHoldsNoneOfItsLabelsIsDown` and `TestMonitorIsRefusedOnceItHasADutyInASuccessorThatIsDown`. `TestALabelsErrorHidesNoWiderOne` now announces the log that it takes down.

**Cost.** None. The call still spends its five seconds on the log that is down, and `Testify` still needs both.

**The case's script still fails,** and rightly. Its log is seconds old, and a young log has a distinguished entry at each power of two, so the successor is announced before the trial ends. The same script passes on a running cluster
if it first lets the log grow past 512 entries.
