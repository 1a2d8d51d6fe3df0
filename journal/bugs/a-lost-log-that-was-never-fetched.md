# A lost log that was never fetched hid a revocation

**Found** by a tester, a model: leads/05. `Replace` built on a revoked key with no conflict.

**Cause.** The phone had read a tombstone but not its successor. `Adopt` gave the recovered log the lost one's number, so the recovery's copy passed for a mover's.

**Fix.** `Adopt` first takes the accounts past the log that the tombstone or the seal named, as it does for a phone that had fetched it.

**Test:** `TestReplaceConflictsAcrossALostLogThatTheDeviceNeverFetched`, which fails on 0.6.0.

**Cost.** None.
