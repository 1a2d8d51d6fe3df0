# An erasure spanned the end of a fill

Found by a tester of 0.6.0, a model, as vault/02.

**How it showed.** An erasure's first batches reached the new log before their labels were copied, and its last came after the fill. It counted as applied, and phones got the values.

**Cause.** The fill's end was compared with the erasure's last batch.

**Fix.** An erasure records the log's size before its first batch, and that is compared. An entry of 0.6.0 has no such size, so its start time decides unless it completed.

**Test.** `TestAnErasureThatSpansTheEndOfAFillIsMissed`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** One more call for each log after the first, in each `erase`. The record gains the optional field `from_size`.
