# A repeated update undid another device's revocation

Case record/95 (N1, N2), class 1. Found by the tester who checked a record of requests against the promises, a model.

**How it showed.** A device lost an update's reply, another revoked the key, and the first repeated its call as the manual said. If
`Monitor` had run in between, the key came back with no error: 399 times in 5,925 updates on lossy links. A process that died at its last
save stored the value twice. And a revocation that put the earlier value back was undone once the log had retired.

**Cause.** We had decided that the same value is a new update as soon as the app has been given a later version, since the user might be
reverting on purpose. But `Monitor` gives versions to a background task, and not to the code that retries. The device also forgot a value
as soon as its slot was filled, and stored "the app knows" before the app could.

**Fix.**

- `Monitor` does not move the base.
- Each value that is offered, or that conflicts, leaves an *attempt*, which outlasts its slot. A later version marks it as overtaken, and so
  does the start of a log whose predecessor could not be read. A call with an overtaken value conflicts, whatever its base is by then.
- A call stores its outcome in the attempt, and ends the attempt only in memory, after its last save. The next call stores that.
- A `Replace` whose base is before the version that its value landed in can only be a repeat, so it succeeds with that version. Any other
  conflict says whether the first call may have saved the value, so that the app does not merge its edit in again.

**Argument.** A value is sent only for the slot after a version that its call has seen to be the latest. Suppose that a call writes over a
version which came after the same value's earlier offer. That version marked the attempt, in the same save that made it the latest. So the
attempt had ended, which takes a call that returned an outcome, or a call with another value after an outcome was stored, or sixteen later
attempts, or `Disown`. The one other way past is `Replace` after a stored conflict, and its base is then the app's own statement that it
has seen the winner.

**Since then** a call stores no outcome at all, since [that could itself be mistaken](a-death-at-the-last-save-moved-the-base.md) for the app's having it.

**Tests.** `TestARepeatAfterAnotherDevicesWriteConflictsOnce`, `TestMonitorDoesNotMoveTheBase`, `TestARepeatConflictsOnceIfItsSlotsLogIsGone`
and `TestARepeatAfterACrashAtEverySaveUndoesNothing`. The walk has a new mishap, a death between the last save and the return, a rule for
repeats, and four more planted bugs. The excuses for a value that is saved twice (5b8ac32, 1a95768) are gone from the simulation and the
search, whose rule is now that no call and its repeats reach a log twice. About ten older tests updated straight after `Monitor` had
reported a change, and now expect the one conflict.

A longer walk (2,1,1,1,1) failed on our new reference, and not on the client. It allowed a conflict for an erased version only after the call's base,
and a repeat's own erased slot can be that base. It now allows that slot too. It also let an `Own` in the middle of a repeat lift its
conflict, which the client rightly does not.

The fault drill's rival devices took `Monitor`'s answer for their base, and so reported five conflicts with it. Those that use `Update` now call
`Own` as well, as the changelog tells apps to. A repeat's conflict with the first version of a later log is no longer held to differ from its base.

5b8ac32 had traced eight of its nine seeds, and did not say which. At its parent, all nine fail on a value that is applied twice. With one line
changed there, so that `Monitor` leaves the base alone, all nine pass. So the ninth had the same cause.

**Wrong guesses.** Our first fix ended every overtaken repeat in a plain conflict. The recorded scenario then still revived 164 keys in 6,529
updates, in the run whose app merges on a conflict as the manual says: it had been told that its edit was not saved, and made it again.
`TestARepeatedReplaceEndsAsTheFirstCallDid` has that. The search's rule that a saved value was current during the call now counts, for
`Replace`, from the first call with that value.

It also left an outcome noted when its save had failed, although the process then knows that the app was given none. Another update ended that
attempt, and the repeat revived the key (case phones/01, found by the tester of the client's fixes, a model). The test is
`TestARepeatAfterAFailedSaveAndAnotherUpdateUndoesNothing`.

We also let a repeat go ahead if the label was absent from the log after the one that had gone. The stricter search
failed at seed 2,880, where a recovery had lost a sign-up whole, and any revocation could have been lost with it. And we tried `Lookup` and
`Replace` for the command, which could then never repair a missing copy.

**Cost.** One conflict for an `Update` after another device's write, even if `Monitor` has reported it; one for a deliberate revert; and one
for a repeat whose log is gone. Each attempt is 36 bytes of state. There is no further request.
