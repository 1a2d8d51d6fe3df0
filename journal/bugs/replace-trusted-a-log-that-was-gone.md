# An update trusted a log that was gone

Part of N35, class 1, which we had listed ourselves. The second half was found on reading it again.

**How it showed.** `Replace` promises a conflict if any version has followed its answer. It gave none if the same bytes had been written again in a log that was gone before the device had read it. That loses nothing.
But a recovery can lose another device's revocation, and its copy is then this device's base. `Update` and `Replace` wrote on top of it with no conflict, although the directory listed it as replaced. That ended the warning
which contacts are given, with the revoked key still in the value.

The tester of proofs, a model, showed the same through the example messenger, which had just begun to repeat a stored edit (proofs/01).

**Cause.** A copy that equals the base was taken to show that nobody had written.

**Fix.** `Replace` conflicts if its answer is from a log that the device could not read to its end. `Update` conflicts if its base is from before a recovery, and the copy is listed. The winner then has `Reverted` set.
[The rest cannot be mended](what-no-client-can-tell.md).

**Argument.** Both only turn a send into a conflict, before anything is sent. A call that has already offered its value for a slot that it cannot see still ends as unknown, which is decided first.

**What the walk then found.** At the bound 3,1,1,0,1, a `Replace` that conflicted ended the attempt of an earlier call with the same value, whose request could still land. A repeat could then undo a revocation. A stale base did the same
before this change. A conflict now ends no attempt whose slot is still empty.

**What a tester then found.** The tester of proofs, a model, made the listed copy the device's own unanswered value (proofs/02, class 1). Meeting it moved the stored base into the new log, so the list was not read. Only a call's return moves
that base now. A later `Update` still follows the device's own version, which it finds in `Landed`.

**Tests.** `TestReplaceConflictsWithTheSameValueInALogThatIsGone`, `TestReplaceGoesOnAfterAGoneLogThatTheDeviceHadReadToItsEnd`, `TestAnUpdateConflictsWithACopyThatIsListedAsReplaced` and `TestAConflictEndsNoAttemptThatMayYetLand`. The walk
no longer excuses a version in a log that is gone. `TestReplaceAcrossARecovery` now expects one conflict for an answer from before the recovery.

**Cost.** One conflict for such a `Replace`, even if nobody wrote. One lookup of the list for a device's first update after a recovery. Not measured.
