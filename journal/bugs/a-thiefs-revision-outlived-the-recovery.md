# A thief's revision outlived the recovery

Found by a tester of 0.6.0, a model, as leads/02.

**How it showed.** A thief published with revision 2^63−1, and the label moved. After `recover --stolen`, the owner's rows were `stale`, and the thief's key stayed current.

**Cause.** Only the fill's own copies lost a revision from after the trusted head. A mover's copy kept it.

**Fix.** After a theft the fill sends every label that had not moved at the trusted head, and every later sign-up, with the intent `Distrust`. If the label still has the revision that came with its version 0, and that is not the one which the fill would have copied, it takes the fill's. That covers a thief's row with an unchanged value too.

**Test.** `TestAThiefsRevisionThatAMoveCarriedIsTakenBack`, which fails without the fix. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** A recovery from a theft always makes the second pass over its labels, which it used to skip if no value differed. The new log's replicas must run this release.

**Why it is safe.** The same write leaves the label out of step, so every row is in conflict until one names its version, as for any copy after a loss. The write moves the revision's entry past that of version 0, so a repeated run changes nothing. A revision that the new log itself has taken is never lowered.

**Rejected.** A row that overrules the revision would need no new intent, but it adds a version, which would end the flag on the thief's value.
