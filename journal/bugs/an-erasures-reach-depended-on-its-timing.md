# An erasure's reach depended on its timing

Found by the tester of backups and erasure, a model, as restore/02, 07, 08 and 18.

**How it showed.** A first attempt that stalled for 10 s destroyed the key that was saved after its retry had exited with 0. So did a repeat after an attempt with a fast clock, and a recovery that was told to apply
the retry of a complete erasure. A recovery also kept a failed erasure's value without a question, once the log that it had moved from had retired.

**Cause.** Each attempt had its own reach. A first attempt's write had no condition, an attempt that met no leader was dated by its operator's clock, and repeats and recoveries judged records by different rules.

**Fix.** [One extent for all attempts](../one-extent-for-an-erasure.md), which has the argument and the costs.

**The same mistake elsewhere.** With a clock that was behind, a recovery took the erased value for a later one, and kept it in silence. A file with one repeated label recorded none of its new requests while a log was down. With a fast clock, a killed or failed erasure that a recovery had lacked was not listed as missed. All three are fixed.

**Tests.** Each failed with its part of the fix taken out.

| Part | Test |
| --- | --- |
| The write's condition | `TestAStalledErasureDestroysNothingThatFollowsItsRetry`, also against replicas that refuse the new intent |
| No clock in a repeat | `TestNoOperatorsClockSetsWhatARepeatDestroys` |
| Retries in a recovery | `TestARecoveryDoesNotApplyTheRetryOfACompleteErasureToTheNextHolder` |
| The question about an undated value | `TestARecoveryAsksAboutAFailedErasureWhoseLogHasRetired`, `TestARecoveryNamesAValueThatOnlyAClockDates` |
| An erasure that a recovery lacked | `TestAFastClockHidesNoErasureThatARecoveryLacked` |

The four cases and their controls pass, unchanged.

**Seeds.** `TestErasureSeeds` now draws stray attempts that stall or fail, from second folders and with wrong clocks. Without the write's condition, at least 5 of the seeds 0 to 23 lose a key, and 6 do if a repeat goes by the clock.
`TestRecoverySeeds` draws wrong clocks, and retries that reach no node. If those count, 2 of the seeds 0 to 39 fail.
Our first version of the stray attempts let no holder save before an erasure had completed, and so missed the clock.

**The roll.** Against real replicas of 0.7.0, a first erasure completed, a stalled one exited with 3 and kept the next holder's key, and 0.7.0 read the new records.

## The first fix was partial

A tester, a model, broke it in three ways on real processes. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A value moved while an erasure ran, which then failed in the new log. Once the old log was gone or silent, a recovery kept it unasked and `--sparing-later` spared it. Part of that was new in our fix. | We took a log that had taken the erasure to have handed nothing on. | The log that has the copy must have taken it too. | `TestACopyThatWasMadeWhileAnErasureFailedIsNotTakenForALaterValue` |
| After a recovery that lacked the attempt, a fast clock still let a repeat destroy a later key. | That path compared the attempt's clock with the recovery's. | It goes by the attempt's heads in the abandoned logs and in the filled one. | `TestAFastClockGivesUpNoCopyOfALaterValue` |
| With a slow clock and a move, a recovery asked nothing. | Only an undated value in the label's last log was asked about. | So is a copy's undated original. | `TestASlowClockAndAMoveHideNoErasureFromARecovery` |

The same tester then showed that a repeat which failed after a fill made the next repeat destroy the key that both were to spare. Our change that spares a fill's copy had made that reachable.
The failed repeat counted as an erasure that the fill lacked, with a start after every copy. But a repeat has no extent of its own, so the plan now passes over it, and its record says for good that it is one.
`TestAFailedRepeatGivesTheNextNoValueToDestroy` and `TestARepeatDuringAFillGivesTheNextNoValueToDestroy` failed before their fixes.

## A third look

A tester of the fixes, a model, showed three more on real processes, and proposed the two fixes below. Each test failed before its fix.

- **A regression of the last fix.** If a recovery lacked both a failed attempt and its completed retry, the plan passed over both: one for its retry, and the other as a repeat.
  So `--sparing-later` kept the erased key, and exited with 0. A completed repeat now keeps its reach, and no repeat's start counts. The test is `TestARepeatSparesNoCopyThatARetriedErasureCovers`.
- **A first attempt that stalled across a recovery which applied it** destroyed the next holder's key, as in 0.7.0. The second look took only other attempts for rivals. It now also stops at a fill that had
  this attempt, and at its withdrawal. That only adds refusals. The test is `TestAStalledErasureDestroysNothingOnceItIsAppliedOrWithdrawn`.
- **Still open:** withdrawing a thief's erasure drops the operator's own killed one, which took its extent from the thief's. `TestARecoveryAsksAboutAKilledErasureThatFollowedAThiefs` is expected to fail.
  That recovery's refusal also named each label twice, which we mended with no test.

`TestAnErasureKeepsAValueThatIsSavedAfterItsMarkAndMoves` now shows the open bug of a value that moves while the command runs, which we had found only by reading.

**Open: a withdrawal is read only on a second look.** A replica asks for that look only if the label was erased or has arrived since the attempt began. With neither, a stalled attempt that was withdrawn still destroys a later value,
as the last tester, a model, showed. `TestAStalledErasureDestroysNothingOnceItIsWithdrawnWithNoMove` is an expected failure. Reading the record before each write would only narrow the window.

All three have since been fixed: [the killed repeat](a-killed-repeat-had-no-extent.md), [the value that moves](an-erasure-destroyed-a-value-that-followed-its-own-mark.md) and [the withdrawal](a-withdrawn-erasure-destroyed-a-later-value.md).
