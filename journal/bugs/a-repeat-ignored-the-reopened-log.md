# The repeat of an erasure ignored the reopened log

**Class 1.** Found by the guards' tester, a model, as guard3-03.

**How it showed.** An erasure fails while a fill awaits its notice. The recovery is cancelled, and the owner saves a new key in the old log. `erasures` asks for a repeat.
`erase --sparing-later` then destroyed that key, and said that it had kept it. Plain `erase` did so without its promised refusal.

**Cause.** Both looked for later values only from the last filled log on, and so saw just the cancelled fill's stale copy.

**What failed.** In the third part we judged each label in the reopened log where it lived. Testers, all models, broke that within minutes, and each repair added a case:

- It kept the value only in the reopened log, and so destroyed a mover's copy, whether made before the run or during it (guard3-04).
- It took a sealed log for the home of a label that was absent there (again3-01).
- A recovery of two logs is cancelled in two runs. Between them it took a label's absence in the later log for its home, and its record then covered the later keys in the earlier log.
- A repeat from before the cancellation left a record that covered the later key, so the next repeat destroyed that key unasked (tools4-01, by the tools' tester).
- The refusal for a half cancelled recovery told the operator to finish a cancellation that may never finish.

**Fix.** The fourth part deleted all of that. No value's age is judged unless the last filled log, or one after it, is the only place where labels can live.
So both forms of `erase` refuse a repeat if that fill was cancelled, or if it has no notice yet and a log that it left is running.

**Argument.** The judgement reads only the filled log and those after it. An earlier log saves again only after a cancellation, which is in the filled log and in the trail before any witness opens, or if it has no witnesses and is started against the manual.
The check meets each of those, and a refusal writes nothing, not even a record. The trail's note needs no log to answer, so the refusal is the same if a log is lost or the cancellation is half done.
Its ways on need no judgement of ours: `--including-later` for the labels that are to go, and a withdrawal for the rest. A further recovery with `--erasure` first drops their earlier values, by the rule that every recovery uses.

The check is made once, before the erasure begins. It does not guard against a second operator who cancels, and restarts the old log, while `erase` is running.
Like step 7, it takes a silent log for a stopped one, so a log with no witnesses that runs out of the operator's reach passes.

A repeat from before the cancellation still covers the later key in the old log, so a further recovery asks whether to apply or withdraw it. We did not make its record cover nothing there, as its finder suggested.
If the abandoned log had itself been filled, only that record covers its copy of the erased value.

**Test.** `TestNoValuesAgeIsJudgedAfterACancellation` has twelve stories, with those of the four tests that it replaces, a cancellation by 0.6.0, an unfinished one and lost logs. Each follows the way on to its end.
`TestNoValuesAgeIsJudgedWhileAnAbandonedLogRuns` has the log with no witnesses. Both fail on the earlier form. `TestARepeatBeforeACancellationDestroysNoLaterKeyUnasked` has tools4-01.
The fixer of erasure, a model, reviewed the change and the tests. Two checks went with the feature: that a plain repeat succeeds if nobody has saved, and a save or a move during the repeat.

**Cost.** After a cancellation, the repeat of a missed erasure needs `--including-later` even if nothing was saved. Destroying the earlier values under a later key takes a further recovery. Each repeat makes up to six more reads.

**Seen on the way: an erased value was spared.** After that further recovery, `--sparing-later` took any value that was saved after the fill for a later one. But an erasure that fails in the new log before step 9 counts as missed by the cancelled fill, and may be later still.
The repeat then kept the very value that was to go, and succeeded. Now no value is spared if the trail covers it, which took two special cases out. `TestAValueThatAFailedErasureWasMeantForIsNotSparedAfterAFurtherRecovery` fails without that.

**A frozen label's erasure said only "behind".** A replica waits for the label's tombstone, which no mover may write after a cancellation. `erase` now says so, and names the way on.
`TestTheErasureOfAFrozenLabelSaysWhatItWaitsFor` fails without that, and takes that way. A failed erasure makes one more call for it.
