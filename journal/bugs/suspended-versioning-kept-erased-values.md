# Suspended versioning kept erased values

Found by a tester of 0.6.0, a model, as outside/03.

**How it showed.** An erased value stayed readable as an earlier version of its object.

**Cause.** Versioning was inferred from the ID of a write, which a suspended bucket does not give.

**Fix.** A removal that leaves a marker fails, and a run tries one before it writes. Asking for the bucket's setting would have needed a further permission. Amazon's service was not tried.

**Test.** `TestABucketThatOnlyHidesObjectsIsGivenNothing`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** One request a run. Such a bucket must be replaced.
