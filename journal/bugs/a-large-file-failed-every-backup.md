# A large file failed every backup to a bucket

Found by a tester of 0.6.0, a model, as outside/04.

**How it showed.** An upload on a steady link was given up after two minutes, again and again.

**Cause.** A file was one object, and the limit was on the whole request.

**Fix.** Files go in pieces of 2 MiB, and only a stall ends a request.

**Test.** `TestOnlyAStallEndsATransfer`, which [fails without the fix](recoverys-tests-without-their-fixes.md). The outside script, which fails on 0.6.0, passed unchanged in one run.

**Cost.** A backup with such a file has format 2, which 0.6.0 refuses.
