# A check had a phone's patience

Found by our own repeats of the backup's tests, with the race detector on four busy cores.

**How it showed.** In 2 of 10 runs a rehearsal failed with "no replica answered in time".

**Cause.** The check's phone had the client's default patience of 750 ms for a read.

**Fix.** It waits a minute.

**Test.** `TestAChecksPhoneOutwaitsAStalledReplica`, which fails with the same message without the fix.

**Cost.** A throwaway log that has really hung is reported later.
