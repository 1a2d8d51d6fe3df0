# An owner's own value passed for a loss

Class 3, owners/03 and 04. Found on running clusters by the tester of owners, a model. Our fixes of this session had widened both.

**How it showed.**

- A recovery kept a value whose reply had been lost, and nobody had replaced it. After `Own`, a lookup or `Monitor`, its repeat conflicted, and `keyferry update` said that it had been replaced.
- An owner looked up a flagged edit of a revived key, and saved new keys with `Replace`. Its lookups flagged those too. After a death, `Monitor` also gave a caveat that named them.

**Cause.** The comparison with the last verified value did not ask whether the device itself had written what it found.

**Fix.** A copy that the device had sent for the lost slot no longer notes a loss for its updates, unless the last value that it verified is another with no outcome. And a version that it has saved since the recovery
is not flagged while monitoring has yet to read the copy, or once the caveat for the copy is waiting.

**Argument.** If the device had seen another's version replace the value that it sent, following the notice has noted that already, and the directory's list still counts. The copy keeps its flag and its caveat.
A save since the recovery follows an answer that had the flag, and the owner still gets the caveat for the copy.

**Tests.** `TestARepeatOfAValueThatARecoveryKeptSucceedsWhateverCameBetween` and `TestWhatAnOwnerSavesOverAFlaggedEditIsNotFlagged`. `TestAnUpdateConflictsWithARevivedKeyThatItsOwnUnansweredValueHadReplaced` holds the other side.

**Cost.** None.

**Not followed.** The tester also saw one needless conflict with a lookup between two recoveries that lose nothing, and a caveat for the owner's own value if a second recovery comes before any `Monitor`. Both err on the side of a warning.

## What its tester found

The tester of echoes, a model, found two more of class 3.

**A repeat had no flag while its caveat was waiting** (echoes/02, from this fix). The repeat now succeeds where it used to conflict, and a saved answer went only by the directory's list. It now heeds the caveat too, as `TestASavedAnswerHasTheFlagWhileItsCaveatWaits` shows.
Nobody reviewed that line. An `Update` can still go on top of the device's own unanswered value if only another device knew it to be replaced, as it could if the call had been answered.

**A repair was still flagged after a move or a lost reply** (echoes/03). The device knew its own version only in the place where it saw it saved. It now also knows a copy of that version, if it has read every log between to its end,
and a later version with a value that it has sent for the next slot. Both follow a version that it had seen in the recovered logs, so the write followed an answer that had the flag. Only the device's own bytes lose the flag,
and the copy still gets its caveat. `TestAnOwnersRepairIsNotFlaggedOnceItHasMoved` shows it. It costs nothing. If the recovered log retires unread, its successor's copy of the repair can still be flagged, since the device cannot tell what came between. That is open, as `TestAnOwnersRepairIsNotFlaggedOnceItsLogHasRetired`.
