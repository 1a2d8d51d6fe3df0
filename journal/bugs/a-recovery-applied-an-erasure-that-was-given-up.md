# A recovery applied an erasure that had been given up

**Class 1.** A lead of the tester of backups, a model. We showed it in simulated time.

**How it showed.** `erase` fails or is killed before the log takes it. The operator sees that it was the wrong file, and does not repeat it. The log serves those values for any length of time, and then a recovery erases them without a word.

**Cause.** Every entry of the trail counted alike, since a copy may be older than an erasure that partly took effect.

**Fix.** The recovery still applies every entry. But it refuses if any value would be destroyed only for attempts that did not complete, and that the value's log never took. That holds for the value that is copied, and for the past of a sealed log.
The operator then names one of them with `--erasure`, or moves the file out of the trail. A repeat that completed answers for the attempts before it. The dry run lists every entry that is not complete.

**Argument.** The check only refuses, so no erased value can come back by it. The trail destroys in three places: a label's copy, the records for a sealed log that is read, and those for one that is not. Each now asks about the very version by which it decides.
One case is not asked about: a tombstoned value in an unsealed log, if the next log took the erasure after the tombstone. That value was erased where it lived, and the recovery only declines to bring it back.

**A wrong turn** (trails/01, 02, 03, class 1, found by the tester of trails, a model, and in no release). We first spared such values without asking. That revived a value which only a later, lost log had erased, and one from a backup made during a command that was then killed.
And it spared a label in the live log while erasing its past in the sealed one. The files cannot say what the operator wanted, so we stopped guessing. The scripts of 02 and 03 now meet the refusal. Their replacements follow its advice and pass, and the tester has checked them.

**A second fault** (trails/03b, same tester). Our first refusal asked only about a current value in a copy that was younger than the attempt. So an attempt still destroyed a sealed log's past if the owner had saved again, or if only that log had missed it.
It also destroyed a current value that came from an older backup, or from before a move to a lost log. Whether the log went on says nothing of what the operator wants, so we removed that condition.

**Tests.** `TestAFailedErasureDestroysNothingUnasked`, `TestAFailedErasureOfAMovedLabelIsNotAppliedUnasked`, `TestOneAttemptThatIsNamedOrCompleteAnswersForTheOthers`, `TestAnErasureThatOnlyALostLogTookStillHolds`.
They replace two tests, one of which wanted an attempt on a dead log applied with no question. `TestRecoverySeeds` now fails erasures and gives them up, and wants each sealed log to keep the rest. The drill names all its erasures, since it gives up none.
The script of 03b meets the refusal, and its replacement follows the advice as that of 03 does.

**Cost.** One more flag, and a refusal wherever an erasure failed and no repeat completed. That includes one that was tried while the log was dead.
