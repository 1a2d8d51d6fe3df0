# Replace missed the versions after an erased base

Class 1. **Found** by a tester, a model, on real processes.

**How it showed.** A device took an erased answer as its base. The name was registered and erased again, and then moved. The device's first
`Replace` succeeded, and brought the account back.

**Cause.** A new device looks for the version after its base in the old log, but did so only for a user's value. Every mark of erasure has the same bytes.

**Fix.** It looks back for every base but an absence, which no later version can equal.

**Test.** `TestANewDeviceConflictsIfItsErasedBaseWasFollowedBeforeAMove`, which fails without the fix.

**Cost.** One more search in such a call.
