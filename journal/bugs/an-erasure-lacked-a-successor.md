# An erasure lacked a successor

Found by reading.

**How it showed.** A successor was added while `erase` stalled, and the label moved there. The command exited with 3. Once the earlier log had retired, a recovery kept the copy unasked, and `--sparing-later` spared it.

**Cause.** A log that a record does not list was taken to be later than the erasure.

**Fix.** The command already checks that each log has named no successor which the folder lacks. The record now keeps that result, as `no_unknown_successor`, and the check runs even if a replica has not confirmed.
Without that mark, a first value in an unlisted log may be a copy that an incomplete erasure left behind, so a recovery asks and a repeat refuses.

Doubting every unlisted log would need no field, but would question each value that was saved after an erasure which merely lacked one confirmation.

**Cost.** Incomplete records of earlier releases have no mark, so they do raise that question, until they are repeated or withdrawn.

**Test.** `TestACopyInALogThatAStalledErasureLackedIsNotTakenForALaterValue` failed before the fix.
On real processes, with the earlier log lost, the key was served before the fix, and the recovery now asks. No seed draws this fault.
