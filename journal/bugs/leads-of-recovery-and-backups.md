# Leads of recovery and backups that were ruled out

Testers and reviewers, all models, had read these or seen them once. Those that were bugs have entries of their own.

| Lead | Evidence |
| --- | --- |
| `decide` counts a refused write as won | Only a sealed log refuses the verdict, and it refuses any new notice too, so there is no race left to decide. `TestANoticeWithNoVerdictStandsOnceItsLogIsSealed` shows that a cancellation still fails there. It fails with the suggested `== Saved`, which would keep later signatures from a notice that 0.6.0 recorded. |
| A truncated journal passes for an earlier copy | Cut between frames, it *is* an earlier copy. `TestACopyWhoseJournalIsCutShortLosesNoUpdateUnasked` cuts at every 29th byte, and with witnesses no cut loses the update unasked. With no witness and no other copy, nothing is left that could tell. |
| A second `recover --lost` asks for an abandoned log's copies | It does so if the log that took over is lost, and the values are then nowhere else. `TestASecondRecoveryNeedsAnAbandonedLogOnlyIfItsHeirIsLost` shows both sides. We did not have the tester's exact steps. |
| One lost reply ends a bucket's lock | `TestALockOutlastsARenewalWhoseReplyIsLost` passes. |
| A theft flags nothing in a sealed log | `--stolen` needs a head for every log that is read, and a log counts as sealed only if the operator trusts its final head. `TestNothingThatAThiefWroteIsRecoveredUnflagged` has three stories in which the thief writes before a seal. |
| 12 partition bits use up the descriptors | This had a fix that was run only at 7 bits. On real processes with 12 bits, 30,000 accounts and a limit of 1,024 descriptors, `backup`, `check`, `unpack` and `recover --backup` all succeeded, and `diff` found every account. `unpack` took 255 s on a busy machine. With 20,000 accounts and a bucket of SeaweedFS, `backup`, `check` and `recover --backup` passed too, in 80, 48 and 87 s. |
| K59: the guards had not met `--stolen`, moves or several cells | `TestBackupSeeds` has all three. It found [one bug](a-failed-erasure-missed-its-moved-copy.md). After that fix, it and `TestRecoverySeeds` passed seeds 0 to 299 and 71000 to 71199. It has no thief who writes, so `TestNothingThatAThiefWroteIsRecoveredUnflagged` adds one. He replaces keys, signs up and erases, in three cells and at seven stages of a move, beside an operator's erasures. That found no bug, and fails if `findUntrusted` is taken out. |
| Seed 32000033 of `TestBackupSeeds` failed with a bare "timed out" | No replica had answered for 20 s. A real network marks such a call as unanswered, so the command exits with 3, but the simulated one does not. The run now calls it a refusal itself, which `TestABackupThatNoReplicaAnswersIsRefusedForNow` shows, and the seed's check is unchanged. Seeds 0 to 299 and 32000000 to 32000499 then passed. |
| K59: reviewers' own fixes had no review | In the fourth part a model that wrote none of them read [those eight](../erasures-outlast-the-folder.md#what-the-review-found) in today's code, with the notes of cancellations and withdrawals. It found no fault in them. It did not read the replica's mark of a store that 0.5.0 left. |
| `vouch`, and a trial's `up`, start a log that a fill has left | `vouch` [now refuses](four-leads-in-recovery-and-acknowledging.md). A trial's `up` does start it, which we repeated on real processes, with an update. Nothing is lost unasked: the next `recover` refuses to record the notice, names the later head, and offers a further log. |
