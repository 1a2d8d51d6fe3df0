# A recovery was blamed for a later erasure

**Class 3.** Found by a model while it mended the trail, and kept as an expected failure until now.

**How it showed.** A notice is recorded, and the dead log is still in the cluster file. An erasure then fails in both logs. `erasures` exited with 3, saying that the recovery had lacked it, and no move could start until it was repeated or withdrawn.

**Cause.** An erasure counted as earlier than a fill if it named an abandoned log, and the filled log had not taken it. The trail did not say when the notice was recorded.

**Fix.** The run that records the notice notes that time in the trail. An erasure that began later, failed in the filled log, and was taken by no abandoned log is an ordinary incomplete one.

**Argument.** Only an erasure that failed in all those logs is excused, so a wrong clock can hide none that was confirmed, or that destroyed a value which the fill brought back. It is still listed as incomplete, and a later recovery asks about it.
Release 0.6.0 passes over a note that has no `began`.

**Test.** `TestAnErasureThatFailedAfterARecoveryIsNotBlamedOnIt`, unchanged but for its mark.

**Cost.** One more note for each recovery. A run that is killed just before the note leaves the earlier behaviour, which errs towards asking.
