# Chunked requests were overcharged

**Found** by a tester, a model: publish/10. The ninth small chunked request got 429.

**Cause.** Each was charged 16 MiB.

**Fix.** Bytes are charged as they arrive.

**Test:** TestABodyOfUnknownLengthIsChargedForItsOwnBytes. It fails with the fix taken out.

**Cost,** not measured. None.
