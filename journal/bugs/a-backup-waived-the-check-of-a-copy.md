# A backup waived the check of a stale copy

Found by a reviewer of this round's fixes, a model, on real processes.

**How it showed.** An operator needed `--backup` for one log, and gave a stale copy of the other. Nothing was refused, and a confirmed revocation was lost.

**Cause.** The fix of vault/09 took `--backup` to name the end of every log.

**Fix.** It names the end only of a log that has no other copy.

**Test.** `TestARecoveryEndsBeforeItsWitnessesOnlyAtAHeadThatIsNamed`, which fails without the fix.

**Cost.** With a backup and a copy, giving up updates takes `--head`.
