# Late loans delayed a popular label's lookups

**Found** by a model that [reviewed borrowed ladders](../review-of-borrowed-ladders.md).

| Fault, over 1,500 simulated lookups | Before | After |
| --- | --- | --- |
| Both holders hang | The slowest took 1.52 s | 0.66 s |
| Both holders' feeds are 0.9 s late | 1.23 s | 0.31 s |
| The borrower's feed is stuck | 1,114 were refused | None |

**Cause.** A lookup waited out three attempts at a loan before it was passed on. A borrower that was behind refused as a holder does.

**Fix.** A replica's lookups wait for a loan only until it is 250 ms old, and the loan goes on for later ones. A shorter wait would send a popular label's whole load to holders that are merely busy. A borrower that is behind passes the lookup on.

A lender also read the record from disk while it held a processor, which a model found by reading. It now sets its turn aside, by the call that a holder uses. No test shows that, since the simulation has no page cache.

**Test.** `TestAPopularLabelsLookupsOutlastTroubleWithItsLoans`. All three parts fail without the fix.
