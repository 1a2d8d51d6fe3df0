# A recovery applied an erasure that had been given up

**Class 1.** A lead of the tester of backups, a model. We showed it in simulated time.

**How it showed.** `erase` fails or is killed before the log takes it. The operator sees that it was the wrong file, and does not repeat it. The log serves those values for any length of time, and then a recovery erases them without a word.

**Cause.** Every entry of the trail counted alike, since a copy may be older than an erasure that partly took effect.

**Fix.** The recovery still applies every entry. But it refuses if a label would lose its value only for attempts which that log never took, and the copy still has the value after them. The operator then names the erasure with `--erasure`, repeats it,
or moves its file out of the trail. The dry run lists every entry that is not complete.

**Argument.** The check only refuses, so no erased value can come back by it. A copy that is older than the attempt cannot show what became of it, and is erased as before.

**A wrong turn** (trails/01, 02, 03, class 1, found by the tester of trails, a model, and in no release). We first spared such values without asking. That revived a value which only a later, lost log had erased, and one from a backup made during a command that was then killed.
And it spared a label in the live log while erasing its past in the sealed one. The files cannot say what the operator wanted, so we stopped guessing. The scripts of 02 and 03 now meet the refusal. Their replacements follow its advice and pass, and the tester has checked them.

**Tests.** `TestAnErasureThatFailedIsAppliedUnlessTheLogWentOnWithoutIt`, `TestAnErasureThatOnlyALostLogTookStillHolds`.

**Cost.** One more flag, and a refusal where an erasure failed and was never repeated.

**What is left.** If the owner has saved again since, no current value is at stake and nothing is refused. The attempt is then applied to the label's past values in a sealed log. Only the dry run mentions it.
That is trails/03b, and is open. `TestAFailedErasureDestroysNoPastValueUnaskedOnceItsOwnerHasSavedAgain` is expected to fail. The refusal should cover any value that the attempt alone would destroy. We have not tried that.
