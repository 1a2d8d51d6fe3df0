# A sparing erasure went by a value's bytes

**Class 1.** Found by the tester of the repairs, a model, as again-02.

**How it showed.** An owner registered their former key again while `erase --sparing-later` ran. The update was confirmed, and the command then destroyed it.

**Cause.** The command told the replica which value to give up by sending that value. A new version with the same bytes matched.

**Fix.** It sends the commitment of the label's first version in each log. The replica gives up a last value only if it is version 0 and has one of those commitments.

**Argument.** The command gives up a current value only if no log has given the label a second one, so that value is version 0 wherever it is. A commitment covers the opening, the label, the version and the value, and not the log.
A mover keeps the opening, so a copy that it makes during the run has the same commitment, and is destroyed. A save is either a later version, or the mover's copy of one, whose opening is new. So it is kept.

**A wrong guess.** The tester and we first thought that it was enough to heed the bytes only at version 0. A save that moves during the run is version 0 in the next log, and would still have been destroyed.

**Tests.** `TestASparingErasureKeepsTheSameBytesIfTheyAreSavedWhileItRuns` fails without the fix, in all three orders of a save and a move. `TestASparingErasureDestroysACopyThatMovesWhileItRuns` guards the other side.

**Cost.** None. The request carries 32 bytes for each log in place of the value. No release has the earlier form of that request.
