# An idle head refused a resumed fill

Found by one failure of `TestAnInterruptedRecoveryGoesOnFromASoundCopy`.

**How it showed.** The repeat of an interrupted `recover` said that the log had been filled from other heads.

**Cause.** By reading: that test's first run hears no witness, and its second reads their folders. If the log was killed between an epoch and its head, only the second run can complete that epoch.

**Fix.** A repeated run keeps the recorded end if the later heads add no version.

**Test.** `TestAnInterruptedFillGoesOnThoughAnIdleHeadHasTurnedUp`, which fails without the fix.

**Cost.** One more read of the new log.
