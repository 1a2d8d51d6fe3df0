# A recovery revived a value that the old log's copy showed to be erased

toolshed/03, **class 1**, though it takes a lost trail. Found on real processes by the toolshed tester, a model.

**How it showed.** A label had moved, the new log was backed up, and the label was erased. With that trail missing, a recovery from the backup served the value, although the old log's copy had erased it.

**Cause.** A recovery heeded the trail and the later logs, and never an earlier one.

**Fix.** It refuses, and names the labels. The operator brings the trail, erases them again, or says `--revive`.

**Why it does not simply erase.** An erasure that the old log took and the dead one did not, and that was then given up, leaves the same copies. Erasing would destroy a value that the operator had chosen to keep.

**Review.** The client helper, a model, saw that our first version missed an owner who had saved again before the erasure. The check now asks whether the copy has taken any erasure of that label.

**Test.** `TestAMovedValueThatTheOldLogHasErasedIsNotRevivedUnasked`, with each way on. The tester's script now stops at the refusal.

**Cost.** One more scan of the later log if the earlier has such labels, and one more flag for an operator who gives up such an erasure. Not measured.

**What is left.** A backup from after the seal is read alone, so there only the trail keeps a value erased, as the manual says.
