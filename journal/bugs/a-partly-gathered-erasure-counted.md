# A partly gathered erasure counted as applied

Found by a tester of 0.6.0, a model, as leads/15.

**How it showed.** A fill had one part of a large erasure. When the rest turned up, nothing was called missed, and hundreds of erased values were served.

**Cause.** The fill noted the ID of any erasure of which it had a part.

**Fix.** It notes an ID only if the gathered parts add up to the erasure's number of labels.

**Test.** `TestAnErasureThatWasPartlyGatheredIsNotApplied`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** None.
