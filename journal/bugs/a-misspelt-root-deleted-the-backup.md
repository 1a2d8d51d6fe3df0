# One flipped bit in the root deleted the backup

Found by a tester of 0.6.0, a model, as vault/15.

**How it showed.** The next run removed every object before it had copied anything.

**Cause.** Unknown fields were ignored, so the root seemed to name no manifest.

**Fix.** The root must encode to the same text again, white space aside.

**Test.** `TestFaults/the_root_rots`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** None.
