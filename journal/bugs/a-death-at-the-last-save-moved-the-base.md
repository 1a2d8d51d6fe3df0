# A death at a call's last save moved the base

Class 1. Found by the engineer who mended [repeated updates](a-repeated-update-undid-a-revocation.md), a model, who left it open.

**How it showed.** An app died after `Update` had stored a conflict, and before the call returned. Its next `Update`, with another value,
wrote over a winner that it had never seen. The same kind of death had three more effects, which we found by reading:

- `Own` stored its base before it returned, with the same result.
- After a stored save, another update ended the first one's attempt. Its repeat then put the earlier value back.
- After a stored conflict, a repeat by `Lookup` and `Replace` brought back a revoked key.

**Cause.** The last save said what the app was *about* to be told. A process that dies there leaves the same bytes as one that returns and
exits, so one of the two must be mistaken for the other, and we had taken the death for an exit in all but one case.

**Fix.** Storage never says that the app knows something until the call that told it has returned. A call's last step moves the base and ends
the attempt in memory, and the next save stores that. So no outcome is stored at all. That removes `Conclude`, `Reopen`, the attempts of
values that were never sent, their release by `Own` and by a later offer, and the list of bases that had to be taken back if a save failed.

**Argument.** The base passes another device's version, and an attempt ends with an outcome, only in `tell`. Nothing follows it in the call: no
request, save or wait. So a death at any earlier point leaves the old base and the attempt, which is what a death before the call leaves.
A save by another task just after `tell` is no different from a death just after the return, which no client can see. A recovery may renumber the
logs before `tell`, so it places the answer by its log's name.

**Why it was left before.** We feared that a program which makes one call in each process would conflict for good. It does only if it
never calls `Replace` on the winner, as every release's manual says to, nor `Own` before `Update`, nor `Acknowledge`. The wrappers cannot make an empty
report, so their `close` acknowledges.

**Stored data.** The record's layout is unchanged. An attempt that was never sent, from the first builds of 0.5.0, is read as one that missed its slot.

**Tests.** `TestAnotherValueConflictsAfterADeathJustAsAConflictWasStored`, `TestARepeatAfterADeathAtTheLastSaveAndAnotherUpdateUndoesNothing`,
`TestAReplaceOfALookupIsStillARepeatAfterADeathJustAsItsConflictWasStored`, and the chapter `restarts` of the npm package's story. The walk's reference
had counted a stored outcome as told. It now counts only one that was returned, and finds the old behaviour as a planted bug.

Three tests changed. The ways on from a conflict no longer include another value in a new process, which is the bug, or `Own` and an exit.
The test that storage holds the whole state lets `Own` leave the account's record to the next call. The test of two failed saves calls `Own`, since
the step that it called is gone.

The planted bug `unknown-wraps-conflict` needed a winner in its conflict, since that now says where the base goes. Without one it did nothing, which only a run of all the planted bugs showed.

**Cost.** One more conflict for an app that exits, with no further call, after a conflict or after an `Own` that showed another device's version. No
request or save is added. Not measured.

**A next call that failed stored nothing** (class 3). The storage engineer, a model, met it as a violation of `update/slot` in `drill faults` with seed 29017. A device was given a conflict, its next `Update` was refused by a halted log before any save, and it
then restarted and met the same conflict. The manual says that the next call stores the base. A call that fails now saves if `tell` has changed the state since the last save, which is no different from a save by another task.
`TestACallThatFailsStillStoresWhatTheAppWasToldBefore` shows it, and it costs one save in such a call.
