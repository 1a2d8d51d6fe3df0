# One account's history exhausted a backup's memory

Found by the tester of large accounts, a model, as large/01.

**How it showed.** `backup` and its check took six times the bytes of the largest history, and were killed at 512 MiB.

**Cause.** Unpacking joined all of a label's versions in memory, and then encoded them all again.

**Fix.** A label cannot simply be streamed: its front is written before its records, and depends on the last layer, which may also erase the first. So the versions beyond 2 MiB go to a file with no name, and are read twice, once for the front and once for the records.
Steps that arrive in another layer than their version stay in memory, as they do in the front itself.

**Test.** `TestALongHistoryIsRebuiltWithoutBeingHeldInMemory` has a late step and an erasure of spooled versions, and compares the result with the store. With spooling off, a history of 42 MB takes 43 MB more of the heap.
Its first form passed either way, since the heap was still shrinking from the set-up. It now measures growth from the lowest point. The case passes in 71 MiB, and its control in 169.

**Cost.** Room in `TMPDIR` for the longest history of each partition that is being unpacked, and a second encoding of such labels. Others take the path that they took before.

**Open.** We have not run it at ten times the failing size. `recover --stolen` still holds all of a backup's erased values in memory. This fix's tester, a model, measured 424 MiB for 300 MiB of them, and that is a known issue.
