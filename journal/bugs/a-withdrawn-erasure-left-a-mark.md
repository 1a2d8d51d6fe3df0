# A withdrawn erasure left a mark that a recovery applied

Found by a tester of 0.6.0, a model, as leads/03.

**How it showed.** An erasure reached only a filled log, and was withdrawn. The recovery to a third log erased the key unasked.

**Cause.** A mark in an overruled log stood for a missing record, and a withdrawn record counted as missing.

**Fix.** A mark stands in only where no record, withdrawn or not, explains it.

**Test.** `TestAWithdrawnErasureOfAnOverruledFillDestroysNothing`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** None.
