# After a recovery, a row republished a key that a phone had revoked

PB3 and C16, class 1. Found by the tester of handsets, a model: handset/01.

**How it showed.** A row saved a key, a phone revoked it, and a recovery went back to before that. Phones flagged the key, but its conflict was `recovered`, which the outbox resolves unasked. That saved the
revoked key as a new version, and ended the flag.

**Cause.** The mark on a flagged copy said who had written the kept value, and not who had replaced it.

**Fix.** The scan beyond the end notes whether a row is known to hold each lost value. If some copy does not show that, the label is marked as a phone's write, and its conflict is `written`.

**Test.** `TestARowIsInConflictWithAPhonesWriteThatARecoveryTookBack`, with no move, and with the phone's write before and after one. It failed without the fix.

**Cost and limits.** Such accounts wait for the operator. The target's replicas make the mark, so they must run this release.

**What the first fix missed.** The tester of the fix, a model, used an account that began after the chosen head. It has no copy to mark, so its conflict stayed `recovered`. The recovery now notes the fingerprints of such
labels in the record of erasures, which publishers read and which outlasts moves and recoveries. We rejected a mark of erasure, which would tell phones something false, and a list in the new log, which every move would
have to carry. It costs one more scan of the sources if a copy goes beyond the end. `TestARowIsInConflictWithAPhonesWriteToALabelThatARecoveryLeftOut` failed without it.

That second fix took a label for copied if the old log had only the tombstone of a sign-up in a move. The same tester found that. Only labels with a value now count, which
`TestARowIsInConflictWithAPhonesWriteToALostSignUpInAMove` shows.

## After a theft, and with no trace

**Cause.** A stolen log was not scanned beyond its trusted head, since a thief could then have every label flagged. And the outbox took `recovered` for proof that no phone had written, which no recovery can give.

**Fix.** Whatever a copy shows after a stolen log's trusted head now makes the conflict `written`, even a row, which a thief may have put over a phone's write. Those copies are marked and not listed, so a thief gains no flag.

If no copy shows the write, the directory holds the same bytes whether or not it happened, so no reason can tell. Only the account service knows whether phones may write. The relay therefore holds a `recovered` conflict
as it does a `written` one, unless it is started with `--phones-never-write`. A reset still goes through, and so does a sign-up that is made by `reset_keys`.

**Not built.** To resolve a conflict unasked if the values are equal would spare most accounts. But a listed copy is then saved anew, which ends its flag, and the relay cannot see the list.

**Tests.** `TestARowIsInConflictWithAPhonesWriteAfterAStolenLogsTrustedHead` failed before, and `TestARowIsInConflictWithWhateverFollowedAStolenLogsTrustedHead` adds a sign-up and an untouched label.
The outbox's "no row undoes a phone's revocation that a recovery has lost with no trace" runs on real processes, and served the stolen key before.
Its test of a revocation that a backup has kept now gives the relay the option, and requires what it did.

**Cost.** Where phones may write, each account's first change after a recovery that lost entries waits for a reset, and so does a lost row. A recovery from a theft scans the copies that go beyond the trusted head.
