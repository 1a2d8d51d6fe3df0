# An unpacked archive was private

Found by a tester of 0.6.0, a model, as vault/10.

**How it showed.** A web server could not read the archive of a rebuilt folder.

**Cause.** Every file was unpacked with the modes of a secret.

**Fix.** Archives and receipts are written by the code that first publishes them.

**Test.** `TestFaults`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** None.
