# The repeat of an erasure ignored the reopened log

**Class 1.** Found by the guards' tester, a model, as guard3-03.

**How it showed.** An erasure fails while a fill awaits its notice. The recovery is cancelled, and the owner saves a new key in the old log. `erasures` asks for a repeat.
`erase --sparing-later` then destroyed that key, and said that it had kept it. Plain `erase` did so without its promised refusal.

**Cause.** Both looked for later values only from the last filled log on, and so saw just the cancelled fill's stale copy.

**Fix.** A label that has not moved out of a reopened log is judged there, by whether the trail covers its value. A later value is kept in that log and all after it. The fill's copy is given up by its commitment, unless it is of the kept value.

**Argument.** The trail's rule covers nothing that was saved after an erasure, so no later value is given up. A first version that may be a copy, and a covered later version, are refused as elsewhere.
The mark that the fill's copy gets does no harm in a further recovery, since a mark stands in only for a missing record.

**Test.** `TestAKeyThatIsSavedAfterACancellationIsSpared`, which also makes that further recovery. Both its parts with a later key fail without the fix.

**Cost.** After a cancellation, planning takes a few more calls for each label.

**Our first form of the fix had three faults,** which two testers, both models, found within minutes (guard3-04 and again3-01). It kept the value only in the reopened log, and so destroyed a mover's copy, whether made before the run or during it.
It also took a sealed log for the home of a label that was absent there. `TestAKeyIsSparedAtEveryStageOfAMoveBetweenReopenedLogs` and `TestAMoversCopyOfASparedKeyIsKeptInACancelledFill` fail on that form.

**A third tester, a model, found a fourth.** A recovery of two logs is cancelled in two runs. Between them only the later log is open, and the repeat took a label's absence there for its home. Its record then covered the later keys in the earlier log.
In that state both forms of `erase` now refuse a repeat, unless told `--including-later`. `TestNoErasureIsRepeatedHalfWayThroughACancellation` fails without that, and also runs the way on.
So many faults suggest that sparing should be refused after any cancellation, until a search has tried every order of these steps.
