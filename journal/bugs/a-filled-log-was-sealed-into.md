# A log that a recovery had filled could be sealed into

nightshift/03, class 3, and 2 if step 7 follows. Found by the nightshift tester, a model.

**How it showed.** A move had ended, the old log died, and step 5 filled the new one. The old log came back, and `migrate seal` exited with 0. The registrar then read the fill's copy of its records as later ones, so the receipt undid a correction.
Step 7 after that published a notice which ended the old log before its seal. Phones were told of a loss, and the log could not retire.

**Cause.** [The fix for a filled log](filled-log-was-trusted-until-its-notice.md) guarded the commands that move labels, and the seal moves none. Only a first run of `recover` asked whether its target had taken over.

**Fix.** The seal refuses a filled log, with the same way on as `migrate start`. Until its notice is recorded, `recover` refuses a target that records another final head for its predecessor.
That can still happen, since replicas record a seal by themselves: the old log was sealed while the new one was down, and the fill was from an earlier backup. A notice that ends the log at that same head is published as before.

**Tests.** `TestALogThatARecoveryHasFilledCannotBeSealedInto` and `TestANoticeEndsNoLogBeforeTheSealThatItsTargetRecords`. Both fail without the fix.

**Cost.** One read in each command. An operator in that position now needs a third log, as the manual already said.

## The other order

guards/03, class 3, found by a tester of that fix, a model. Release 0.4.0 accepts that seal too.

The old log had signed its seal, was recovered from an earlier backup, and came back after the notice. A repeated `migrate seal` skips the checks of a log that is sealed already, so it recorded a final head that the notice contradicts.
No receipt could then verify, and `init` would not let the log go. The step that records a final head, for the command and for the replicas alike, now refuses one that differs from a recorded notice's. An equal head still gets its receipt.
`TestARepeatedSealRecordsNoHeadThatANoticeContradicts` fails without it, and the tester's script passes. It costs one read before the record. The read and the write are two steps, so a notice that lands between them is not seen. No further tester has tried it.

## Status said "ready to seal"

A lead, class 3, which repeated on real processes. `status` and `migrate wait` said so of a move whose successor a recovery had filled, since only a move with labels left was asked for an obstacle.
They and the dashboard now give the seal's refusal. `TestAMoveWhoseSuccessorARecoveryHasFilledIsNotReadyToSeal` fails without that. It costs one read for a move that has ended and is not sealed, and one more survey in `migrate wait`.
