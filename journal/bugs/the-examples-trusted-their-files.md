# The examples trusted their files too far

**Found** by testers, both models, as leads from reading.

**Cause.** The messenger took a damaged `unfinished-edit` for one that was never sent, and so could add a revoked key again. The mobile examples acknowledged a revived key before their note of it was synced.

**Fix.** The messenger takes an edit that it cannot parse as possibly saved. The notes are synced first.

**Test:** `TestMessengerAfterMishaps`. Nothing tests the syncs, and the Swift has never been compiled.

**Cost.** None.

A reviewer, a model, saw that the Kotlin and Swift examples synced the new, empty note but not its folder, which is all that records it. They now sync the folder too. No test cuts their power, and the Swift file has never been compiled.
