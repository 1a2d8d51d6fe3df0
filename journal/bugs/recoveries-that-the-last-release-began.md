# Recoveries that the last release began

Two finds of the tools' tester, a model, on real processes that were upgraded half way through a recovery.

**How it showed.** Step 7 recorded the notice of a fill that 0.6.0 had made from a stale copy, and a revoked key was current. And after a killed fill that 0.6.0 had cancelled, every later erasure was called missed.

**Cause.** The fixes of vault/09 and vault/17 were in the steps that 0.6.0 had already taken.

**Fix.** A fill now notes that it has checked its ends. Without that note, step 7 asks the witnesses, and wants `--head` for an end before theirs. `erasures --share` repeats a cancellation that noted no end.

**Test.** `TestAnEarlierReleasesFillFromAStaleCopyTakesNoNoticeUnasked`, which takes both ways on, and `TestSharingEndsAKilledFillThatAnEarlierReleaseCancelled`. Both fail without the fixes, and the tester's scripts pass.

**Cost.** A note has the new field `ends_checked`. A fill that 0.6.0 made from a backup needs `--head` in step 7.
