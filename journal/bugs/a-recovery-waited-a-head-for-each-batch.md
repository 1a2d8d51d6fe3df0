# A recovery waited a head for each batch of marks

O15 and B9, class 2. Found by the tester of large directories, a model: large/03.

**How it showed.** Recovering 24,000 replaced values of 1,500 bytes took the tester 81 s, with no progress shown, against 3 s at the last head.

**Cause.** The marks, the list of doubts and the records of erasures were written one batch after another, and each batch waits for a head.

**Fix.** Up to 48 batches go side by side, as the copies do, and report their progress. A move carries the list in the same way. The case now took 7 s, in one run on four shared cores. We did not time the move.

Records of erasures have consecutive numbers, and a reader stops at a gap. So they try the numbers from 0, and each that finds its number taken tries a further one. A run that is killed may leave a gap, and its repeat
fills that before any notice. A repeat also no longer writes the same records twice.

**Tests.** `TestARecoveryMarksManyBatchesUnderOneHeadAndSaysSo` and `TestARecoveryCarriesManyRecordsOfErasuresUnderOneHead`. Both failed with one batch at a time. The move's list has no test of its pace.
