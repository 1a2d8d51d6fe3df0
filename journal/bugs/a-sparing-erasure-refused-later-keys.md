# A sparing erasure refused keys that were later

The rest of K44, which we had listed as open. The tools' tester, a model, added the last row, as tools3-03.

**How it showed.** `erase --sparing-later` refused these keys, so the operator again had to destroy the key, or leave an erased value readable.

| The key | Why it was refused | Now |
| --- | --- | --- |
| Was saved in a log that is now sealed | A sealed log erases only whole labels. | That log erases the whole label, and the running log keeps the key. |
| Was saved in the filled log before the fill, after a move | It was not known to be later than the erasure. | It is spared unless the trail covers it, by the rule that a recovery uses. |
| Is a sign-up after the recovery | Every first version was taken for a possible copy. | It is spared if it follows the notice in the filled log, or the logs before its own never had a value. |
| Was saved after the filled log retired | The command wanted to read that log. | It goes by the logs that remain. |

**Argument, for the sealed log.** We had rejected this, since a recovery that falls back on that log would then lose the key. But the erasure's record now ends just before the key there, so a recovery from any backup that has the key copies it.
Such a record also tells the recovery to withhold the whole label in the sealed log again, and explains why a later copy lacks the key. It uses the field `sooner`, so there is no new format.

**Argument, for a sign-up.** A notice is recorded only after the fill has ended and the old log has stopped, so a later first version is no copy. Only a mover that was paused through the whole recovery could make one, and step 1 stops the movers.

**What is still refused.** A first version that a fill, or a log which has gone, handed on. Nothing that remains says when it was saved. K44's dilemma does not arise there, since the label has no other value: if that one is to stay, withdrawing the erasure exposes nothing.
A value that the trail does cover is refused too, and `--including-later` destroys it.

**Tests.** `TestASparedValueOutlastsMovesAndRecoveries` has five more orders, with a seal after the save. `TestASealedLogThatHeldASparedValueStaysErasedThroughARecovery`, `TestASignUpOrAMovedLabelsLaterValueIsSpared` and `TestAValueIsSparedOnceTheFilledLogHasGone` are new.
All four fail without the fix. The test that required the refusal after a seal now requires it after a retirement, and also takes the way on.

**Cost.** If the running log is given up with `--lost`, and no backup of the sealed log has the key, the label is recovered as erased. Planning takes up to two more calls for each such label and log, one after another.
