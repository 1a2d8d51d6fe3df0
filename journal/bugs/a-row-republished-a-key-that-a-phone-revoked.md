# After a recovery, a row republished a key that a phone had revoked

PB3 and C16, class 1. Found by the tester of handsets, a model: handset/01.

**How it showed.** A row saved a key, a phone revoked it, and a recovery went back to before that. Phones flagged the key, but its conflict was `recovered`, which the outbox resolves unasked. That saved the
revoked key as a new version, and ended the flag.

**Cause.** The mark on a flagged copy said who had written the kept value, and not who had replaced it.

**Fix.** The scan beyond the end notes whether a row is known to hold each lost value. If some copy does not show that, the label is marked as a phone's write, and its conflict is `written`.

**Test.** `TestARowIsInConflictWithAPhonesWriteThatARecoveryTookBack`, with no move, and with the phone's write before and after one. It failed without the fix.

**Cost and limits.** Such accounts wait for the operator. The target's replicas make the mark, so they must run this release. A revocation that no copy shows, or that follows a stolen log's trusted head, is still unknown.

**What the first fix missed.** The tester of the fix, a model, used an account that began after the chosen head. It has no copy to mark, so its conflict stayed `recovered`. The recovery now notes the fingerprints of such
labels in the record of erasures, which publishers read and which outlasts moves and recoveries. We rejected a mark of erasure, which would tell phones something false, and a list in the new log, which every move would
have to carry. It costs one more scan of the sources if a copy goes beyond the end. `TestARowIsInConflictWithAPhonesWriteToALabelThatARecoveryLeftOut` failed without it.

That second fix took a label for copied if the old log had only the tombstone of a sign-up in a move. The same tester found that. Only labels with a value now count, which
`TestARowIsInConflictWithAPhonesWriteToALostSignUpInAMove` shows.
