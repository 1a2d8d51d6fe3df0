# A recovery revived a value that the old log's copy showed to be erased

toolshed/03, **class 1**, though it takes a lost trail. Found on real processes by the toolshed tester, a model.

**How it showed.** A label had moved, the new log was backed up, and the label was erased. With that trail missing, a recovery from the backup served the value, although the old log's copy had erased it.

**Cause.** A recovery heeded the trail and the later logs, and never an earlier one.

**Fix.** It refuses, and names the labels. The operator brings the trail, erases them again, or says `--revive`.

**Why it does not simply erase.** An erasure that the old log took and the dead one did not, and that was then given up, leaves the same copies. Erasing would destroy a value that the operator had chosen to keep.

**Review.** The client helper, a model, saw that our first version missed an owner who had saved again before the erasure. The check now asks whether the copy has taken any erasure of that label.

**Test.** `TestAMovedValueThatTheOldLogHasErasedIsNotRevivedUnasked`, with each way on. The tester's script now stops at the refusal.

**Cost.** One more scan of the later log if the earlier has such labels, and one more flag for an operator who gives up such an erasure. Not measured.

**What is left.** A backup from after the seal is read alone, so there only the trail keeps a value erased, as the manual says. That is lastrites/01, below.

## Open: the old log is sealed

lastrites/01, **class 1**, though it takes a lost trail. Found on real processes by the lastrites tester, a model. It came too late for a reviewed fix, and none was tried.

**How it showed.** The new log was backed up after the seal, and a label was erased. A recovery without that trail served the value with no flag, though it was given the sealed log's latest copy.
With a backup from before the seal, a sealed replica that had stopped before its purge gave no refusal either. In one run it served the value again after its restart. That form has no test.

**Cause.** `findEnds` makes no source of a sealed log whose end the later log records, so its copy is never surveyed and `checkTrail` has nothing to compare.

**Likely fix.** Survey a sealed log's copy for erasures whenever one is given, with those that it withholds and has not yet purged.

**Test.** `TestAValueThatASealedLogHasErasedIsNotRevivedUnasked` is expected to fail.

## A moved mark of erasure was taken for a value

lastrites/03, class 3, from 5c9e6ebe. Found on real processes by the lastrites tester, a model.

**How it showed.** A label was erased, moved and erased again, and its owner then saved a key. With the trail lost, `recover` refused falsely, and its advice destroyed that key.

**Cause.** The new log's first version was the moved mark, which opens for good, and the repeat had emptied the mark in the old log.

**Fix.** The check passes over a label whose first version is a mark. The tester proposed it, and it has had no other review and no fresh seeds.

**Test.** `TestAMovedMarkOfErasureIsNotTakenForAnErasedValue` fails without it, and the tester's script passes.

**Cost.** If such a label is saved again and erased after the new log's backup, only the trail keeps that value erased. We read that from the code, and did not run it.
