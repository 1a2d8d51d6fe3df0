# Chunked requests were overcharged

**Found** by a tester, a model: publish/10. The ninth small chunked request got 429.

**Cause.** Each was charged 16 MiB.

**Fix.** Bytes are charged as they arrive.

**Test:** TestABodyOfUnknownLengthIsChargedForItsOwnBytes. No new test was run against the code without the fix.

**Cost,** not measured. None.
