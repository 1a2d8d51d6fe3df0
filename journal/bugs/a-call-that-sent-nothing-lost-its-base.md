# A call that had sent nothing lost its base

**Found** by a tester, a model: ledger/05, which is K58. An app died in an update's first search, called `Own`, repeated the update, and revived a revoked key.

**Cause.** The device stored a call only when it sent the value, and `Own` moved the base meanwhile.

**Fix.** `Update` stores its value's digest and its base as its first step (`update.Begun`). A repeat follows that base, and conflicts if this device has saved since. The note ends once the value is sent, or the app has been given a conflict.

**Argument.** A note can only move a call's base back, so it can add a conflict and never a write. A crash before the first save leaves the state of an app that never called. `Own` and then `Update` is also what an app does with a value that it has just derived, and that must succeed. So no client can tell the two apart, and only `Replace` is safe for a queued value. The manual now says so.

**A test was wrong.** `TestTheWaysOnFromAConflictOutlastARestart` required that a conflict, a restart, `Own` and the same value be saved. The state is the same if the app died before it had that conflict, so this was the bug itself. It now requires that a merged value is saved at once, and the same value after exactly one conflict.

**A reviewer, a model, broke the first fix twice.** We had let an alarm end the note, to keep `TestWrongCopyIsAnAlarmUntilAcknowledged` as it was. But an alarm is returned in place of a conflict, so that test had the same fault, and its repair is now a new value.
And a flag for "this device has saved since" was read before the repeat's own search, which may be the first to see that save. The flag is deleted: the note has the device's last version, for the repeat to compare. The model now requires that conflict, though its quick bounds do not reach the bug. So does `TestARepeatThatSentNothingConflictsWithAnUnansweredRevocation`, which failed before.

**Test:** `TestARepeatOfACallThatSentNothingKeepsItsBase`, which fails on 0.6.0. The model in `client/internal/update` has the new rule.

**Cost.** One more save for each `Update`, and state format 9. After a refusal and `Own`, the same value meets one conflict if another device has written.

A second review found that [a label which is not yet owned got no note](a-first-update-stored-no-base.md).

**What stays open** is an app that dies before that first save, calls `Own`, and then repeats its `Update`. `TestAnUpdateThatDiedBeforeItsFirstSaveRevivesNoKey` is the expected failure.
In the fourth part we tried letting no answer of `Own` move the base. That test then passed, and four others failed, of those that we ran. An app that reads another device's version with `Own` and then edits it is told of a conflict, though nobody has written since.
Every released manual says that this succeeds. The two apps make the same calls on the same state, so one of them must get a wrong result, and only the first has another call that it can use, `Replace`.
