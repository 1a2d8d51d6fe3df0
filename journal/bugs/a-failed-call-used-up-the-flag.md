# A call that failed used up the flag of a revived key

Class 1. The search for dishonest logs had met it, and [its rule was changed to excuse it](an-owner-was-given-an-edit-of-a-revived-key.md). A model that reviewed that change found the harm, and showed it on a running cluster.

**How it showed.** A contact has verified a revocation, and a recovery loses it. Its first lookup afterwards gets the revived key, loses its next request, and fails. A device that slept through the loss then adds to the revived list.
The contact's second lookup gave that list with no flag, so the app used the revoked key. With no lost request, or no first lookup, the first key that it was given had the flag. The caveat named only the copy, so the examples did not distrust the edit
either. `Own`, a conflict and a failed save did the same. Seeds 6,002,118 and 6,009,661 of the owner's trace alone show it.

**Cause.** Judging a value ends the doubt about its label. The call could still fail after that, on reading the directory's list of replaced values or on saving.

**Fix.** The list can only add the flag, so an answer that has it already no longer fails for want of the list. If the call fails all the same, by an alarm or on saving, the doubt is put back.
`Own` and an update have further steps, so they keep the doubt until their last, in which they move the base. Like the base, its end is stored with the next call.

**Argument.** The first part turns a refusal into a verified answer with `Reverted` set, which is what the list would have given either way. The second restores a state in which the caveat is waiting and the doubt stands. An owner that has
read the copy is in that state anyway. It can only add a flag and a caveat.

**What we tried first.** Our first fix lacked that last part, and seed 6,009,161 showed an update that died at a later save. Putting the doubt back for every failure is one rule fewer. But a `MonitorWithin` whose time holds one round trip would then lose the comparison at the list in every call, and never finish.

**A false flag that came with it** (class 3), found by its reviewer, a model. A program exited after `Own`, so the end of the doubt was not stored, and the next one passed that answer to `Replace`. Its own repair was then flagged.
A `Replace` of a value whose caveat is waiting now ends the doubt as it sends: `TestARepairThatAnotherProcessMakesOfAFlaggedAnswerIsNotFlagged`.

**Tests.** `TestACallThatFailsDoesNotUseUpTheFlag` fails the network, and then the disk, at every step of `Lookup` and `Own`, and `TestAnUpdateThatDiesDoesNotUseUpTheFlag` dies at every save. The excuse is gone from the search, and the old behaviour is the planted bug `failed-lookup-ends-the-doubt`.

**Cost.** No request and no save is added. A `Monitor` whose save fails can give one caveat twice, and so can a program that exits after `Own` with no `Acknowledge`.

## A call that dies

The tester of owners, a model, showed two more on running clusters. 0.4.0 has both, and the stored caveat survived both.

- **owners/01, class 1.** A lookup was killed after its last save, which had ended the doubt. Another device edited the revived key, and the next lookup gave that with no flag. `Sync` and `Monitor` did the same.
- **owners/02, class 3.** A missing copy ended the owner's doubt at once. If that `Own` or update then failed, another device's sign-up was reported but not flagged.

**Fix.** There is now one rule, in place of the putting back above. Judging a value raises the caveat and leaves the doubt. Every call ends the doubts that it has flagged as its last step, in memory, and a later call stores that.
A missing copy leaves the doubt too. The command's `lookup` and the example call `Acknowledge` once they have printed, as the wrappers' `close` does. No format changes.

**Argument.** Storage says that a doubt has ended only after a call has returned its flag or its caveat, or for a value that is the lost one or the device's own. Until then the state is the one from before the call, with a caveat waiting, which `Own` already left.
A standing doubt can only add a flag or a caveat, with one exception: it turns a missing copy from an alarm into a caveat. That needs every earlier log to have gone before the owner read anything in it, on a device that has verified a lost value and has not been told.
It would get the same caveat if the call that died had never been made. A doubt ends only under the notice that it was judged under, so a `Sync` that starts again for a second notice no longer drops a flag.

**What we weighed.** A process that was given the flag and exited leaves the same storage as one that died, so one of them must be misjudged, and we chose the needless warning. Flagging every value until the caveat is acknowledged would be simpler,
but would flag the owner's repair on every contact that had not monitored since. A mark on the stored caveat needs a new format.

**What came with it.** Background tasks that each exit at once would have looked up the same first 500 revived contacts for ever. So a call that follows one which ran out of time leaves the labels whose caveat is waiting.

**Tests.** `client/flag_test.go` kills each call after each save, and checks that a flag which was given is not given again. The search's crashes used to lose the save that they struck, and half now keep it. The old order is the planted bug `doubt-ends-before-the-return`.
Neither planted bug showed in 10,000 seeds, so one honest seed in six now has a trace of just this story.
`TestALookupAheadOfTheOwnershipLeavesALossToIt` wants one more caveat, for the sign-up that its lookup flags.

Seeds 6,603,000 to 6,618,999 of the search pass, but for [an older bug](an-update-read-a-vanished-slot-for-ever.md). A model that had not written the change reviewed it.

**Cost.** A Go program that exits with no further call and no `Acknowledge` flags the label's next value too, and may get the caveat twice. The end of a doubt is one small save in the next call. No request is added otherwise.

## An aborted sync in JavaScript

Class 1, found by the lastphones tester, a model (lastphones/01). A `sync` of a revived contact was aborted, or its client closed, during one of its last saves, and it rejected.
Another device edited the revived key, and the next `sync` gave that with no flag.

**Cause.** `Client.Sync` had returned the flag and ended the doubt. The wrapper then saw the cancelled context, and threw the results away. The mobile wrapper always returns them.

**Fix.** A cancelled `sync` resolves if any answer is `Reverted`, and otherwise rejects as before. Each result holds its own error, so this gives the app only what the Go client gave. It had no second reader.

**Tests.** `TestACancelledSyncKeepsARevertedAnswer` checks the rule, but not the wrapper's use of it. On a running cluster, the tester's script lost the flag in 5 or 6 of 8 aborted syncs before, and in none in one run after.

**Cost.** No request and no save is added. An app can get results from a `sync` that it aborted.

## The other changes to the search's rules

The same review took each excuse of b972a7a7 to ec948f68 out in turn, read the traces that then failed, and asked whether a user is harmed.

| Excuse | Verdict | Now |
| --- | --- | --- |
| Any failed call lets a later value go unflagged. | **Harmful**, as above. | Gone |
| An `Own` whose reply was held has moved the base. | The trace is harmless, but the rule was too loose. It did not ask which log had answered, and judged that answer's flag only after the write, when no flag is due. | Gone. A call that has returned is judged before the next, even if one of its requests is still held. |
| While any call is held, no answer needs the flag. | Harmless only if that call is a `Monitor` that has returned the caveat and acknowledged it. | Gone, in the same way |
| While any call is held, a `Monitor` needs no caveat. | The same | Gone, in the same way |
| The phone had asked to put the old value back (seeds 5,008,184 and 5,023,057). | Harmless: the copy is what its user chose after seeing the lost value, and the caveat still comes. But the rule also excused a call that had begun before the phone was given that value. | The call must have begun after that, or have named the slot after it. |
| The lost value is back, so no caveat is owed (4,441,292). | Harmless. The owner had the flag, and the label has the very value that it last verified. | Kept |
| A caveat has a later value than the report's own answer (5,034,980). | Harmless. The caveat gives the app that version and its value. | Kept |
| A write that has landed, or was saved past the copy, ends the blindness (6,002,449). | Harmless. That write was itself judged, and passes only as a `Replace` of an answer that had to have the flag. | Kept |
| New: a `Replace` of a recovered answer that is told "saved" ends it too, even at version 0 (6,062,495). | Harmless, for the same reason. The user put the flagged bytes back on purpose, the request was lost, and after a retirement the copy passed for that write. | Added |
| The lost value is the last that any answer gave, and nothing is lost if the copy has it. | Harmless, and closer to the promise than the last lookup was. | Kept |
