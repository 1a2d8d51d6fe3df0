# A later copy applied a thief's erasure

Found by a tester of 0.6.0, a model, as vault/05.

**How it showed.** With a backup and a later replica's folder, `recover` copied a mark of erasure although the erasure was withdrawn and the backup had the value.

**Cause.** Each partition was read from its latest copy alone.

**Fix.** A value that does not open there is sought in the other copies, and checked against its commitment. The trail then decides. After a theft, an erasure with no record is left to the operator.

**Test.** `TestALaterCopyAppliesNoThiefsErasureUnasked`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** Such values are held in memory during the fill.
