# A repeat still called a revived key saved

Class 1, wallets/01 and 02. Found on running clusters by the tester of wallets, a model. They are what [the fix of pockets/01](an-update-built-on-a-key-that-it-knew-revoked.md) left.

**How it showed.** A phone saves a list of keys and loses the reply. Another device revokes one, and a recovery loses that. The phone's repeat succeeded in two cases.

- Only the directory's list knew of the loss. The answer moved the base, so the next `Update` published the revoked key, and ended every contact's warning.
- The phone had seen the revocation, but called `Own` before the repeat, as `keyferry update` always does. The command said "Saved", with no warning.

**Cause.** A repeat did not ask the list. And it heeded a loss only if the *call's base* was from before the recovery, which `Own` had changed.

**Fix.** A repeat that finds its value in a copy goes back to where the first call was made, however far the base has moved. If that is before the recovery, and the list or the device's own note says that the copy had been replaced, it conflicts, with `MaybeSaved` set.

**Argument.** It only turns "saved" into a conflict that says that the value may have been saved, which is true. With no recovery that repeat of `Update` would have conflicted too. A value that was sent since the recovery goes back to a place after the note, and the list
holds only the recovery's own copies, so neither stops its repeat. The place is one that the state has already, so the format is the same.

**Tests.** `TestARepeatConflictsWithARevivedKeyWhoeverKnowsOfTheLoss`, `TestARepeatOfWhatWasSavedSinceALossSucceeds`, and a new rule in the search, which had let `Own` excuse the repeat. The search's recoveries have no list, so it cannot find the first case.

**Cost.** No request, since a saved answer read the list anyway. It also brought [a false conflict](an-owners-own-value-passed-for-a-loss.md), which is mended.

## Its own unanswered revocation

The tester of echoes, a model, found a third case (echoes/01, class 1, in 0.4.0 too). A phone saved a key and then revoked it, with no outcome for either, and a lookup showed it the revocation. After the recovery, the repeat of the first call succeeded with no flag.

A device notes no loss for a value that it had sent, since the copy may be that very value. But that left its *other* unanswered values standing too. As it follows the notice, it now keeps only the one that the lookup showed, and a repeat of any other conflicts.
That only turns a save into a conflict, for a value that the device has seen replaced. It costs no request. `TestARepeatConflictsWithARevivedKeyThatAnotherUnansweredValueHadReplaced` shows it. The search was not taught this case.
