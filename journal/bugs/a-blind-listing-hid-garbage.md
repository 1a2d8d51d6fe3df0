# A blind listing hid a backup's garbage

Found by a tester of 0.6.0, a model, as vault/06.

**How it showed.** With a doubled slash in the prefix, no run removed an erased value.

**Cause.** An empty listing was taken to mean that there was nothing to remove.

**Fix.** The listing must show the root and the manifest that the run has just written. Refusing such prefixes outright would have shut out sound backups on stores that list them.

**Test.** `TestFaults/the_listing_is_blind`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** None.
