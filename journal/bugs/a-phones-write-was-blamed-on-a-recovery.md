# A phone's write was blamed on a recovery

Found by a tester of 0.6.0, a model, as publish/12.

**How it showed.** After any lossy recovery, a conflict with a phone's write had the reason `recovered`, once the label had moved or if the phone had signed it up.

**Cause.** Any version 0 passed for a recovery's copy.

**Fix.** The fill marks its copies' publications, and moves carry the mark. The record `rows-lost` has the byte 2 if the copies are marked. Under 0.6.0's byte 1, the earlier rule holds.

**Test.** `TestOnlyARecoverysCopyIsInConflictAsRecovered`, which fails without the fix. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** About eight bytes for each copy of a label that had no publication, and four for any other.
