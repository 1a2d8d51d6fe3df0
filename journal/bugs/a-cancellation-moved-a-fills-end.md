# A cancellation moved the end of a fill

Found by a reviewer of this round's fixes, a model, on real processes.

**How it showed.** An erasure that had followed a whole fill was called missed once the recovery was cancelled.

**Cause.** The fix of vault/17 had a cancellation end every fill at the present size, even one that had ended earlier.

**Fix.** A fill that has ended keeps its end.

**Test.** `TestAnErasureThatFollowedAFillIsNotMissedOnceThatIsCancelled`, which fails without the fix.

**Cost.** None.
