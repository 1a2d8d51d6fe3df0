# Calls beside a first update left a label unwatched

**Found** by testers, all models: phone/02, phone/05 and leads/01. Each missed a foreign key or an overdue value.

**Cause.** A first update makes its account in steps. A `Monitor` between two of them left a settled account with no start, which later began at the latest entry. A failed update disowned an account that `OwnNew` had taken over. `Join` left a rule that awaited a copy for ever, and expectations do not expire meanwhile.

**Fix.** A settled account with no start begins from the first entry. An update disowns only an account that is still provisional, under one hold of the lock. `Join` and `agree` end the rule. The first and last also mend states of 0.6.0, except that versions which it has already skipped stay unread unless one is current.

**Argument.** Each change makes the device read or keep more. The rule ends only once a verified search has shown the current version, after which no version can be the copy.

**Test:** `TestAMonitorBesideAFirstUpdateSkipsNoLaterVersion`, `TestAFailedFirstUpdateUndoesNoOtherCall`, `TestALostFirstUpdateAfterARetirementLeavesExpectationsArmed` and `TestAStateThatStillAwaitsACopyIsMended`. Each fails on 0.6.0.

**Cost.** In that race, a device reads the versions from before it joined.
