# Published rows were resent in a storm

Known from [the same storm in a move](../updates-are-not-bulk.md), and shown by a tester, a model, as suspects/08.

**How it showed.** With 24 commands publishing large rows, each row went to the leader 14 to 18 times, and the leader fell.

**Cause.** Only a move's batches went through the replica's queue. Any other was sent again by itself every 0.1 s.

**Fix.** Every batch goes through a queue, so the direct path is gone. Rows and erasures have a queue of their own, or a revocation would wait behind a move.

**Test.** `TestPublishedRowsProbeAFullEpochWithOneBatch`: 600 calls without the fix, and at most 32 with it. In the case each row was sent 1.1 times, with no election, and the control sent it 1.0 times.

**Cost.** A replica has one such call under way at a time, so a batch of two rows waits behind the batches that came before it. A lone row still goes with phones' updates.
