# An update built on a listed copy that it had read before the notice

**Found** by a tester, a model: phone/06. After `recover --stolen` in a move, an update from an earlier answer ended the flag on a thief's key.

**Cause.** An update consulted the list only if its base was in a log that had ended. Here the new log outlived the recovery.

**Fix.** An update over version 0 consults the list, unless the app was given its base with `Reverted`. That can only add a conflict, whose winner is flagged and so is a way on.

**Test:** `TestNoUpdateBuildsOnAListedCopyThatItReadBeforeTheNotice`, which fails on 0.6.0.

**Cost.** After a recovery, such an update may take one more round trip. The state has one more place for each account.
