# The registrar gave passing answers to lasting questions

Cases operator/06 and argued/09 (N27), class 2, and record/06 and operator/07, class 3. Found by the testers of operators' commands, argued bugs and the record, all models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After two retirements and a new disk, no device could check any receipt, and `Attest` never succeeded. | The first log's evidence had gone with the second. The registrar called that "still reading" for ever, and the client stopped at the first log that failed. | It answers `retired` for that log, and also where a recorded receipt's roster or statements are gone. `Standing` and `Attest` go on to the other logs. | `TestWhatHasGoneWithALogIsALastingAnswerAboutThatLog`, and the script `second_retirement` |
| One flipped bit kept a whole cohort from checking the receipt. | A receipt counts the first so many statements. The damaged one came back from the logs after a later one. | At a start the file is cut at the first damaged record, and filled again in the logs' order. That also mends a file that 0.4.0 had put out of order. | `TestADamagedStatementComesBackInItsPlace` |
| After `init --lost` and a new disk, `Attest` was refused for now, for good. The tester of the runbook, a model, found this one, of class 3. | The frozen list outlived the log that held its rosters, and the registrar waited for them to be enrolled again. | A missing roster is `retired` once its log has no cells, since such a log can get no receipt. Phones store nothing of that answer, so the log can still be put back. | `TestARosterThatWasLostWithItsLogIsALastingAnswer` |
| It was ready with an empty disk and no log in reach. | Its readiness was a constant. | It is ready once it has caught up on each log that has a successor, or knows that it never can. It stays ready if a log stalls later. | `TestTheRegistrarIsReadyOnceItHasCaughtUp` |
| `cohort except` after the receipt succeeded, and changed nothing that is published. | It never looked for a receipt. | It asks the logs, and accepts only the exception that it already has. | `TestAnExceptionCannotChangeAfterTheReceipt` |
| `cohort check` found no receipt after a recovery. This was a lead. | A notice makes a device forget the earlier logs, and it asked only about those that it knew. | It also asks about each log that the notice ends, and checks the receipt against that end. A receipt for another head is left out and accuses nobody, since a notice may end a log before its seal. | The script `receipt_after_recovery` |

## Why cutting the file loses nothing

The file is cut only after one pass over the logs has found every sound statement of the file there, and only while the log in which that series starts still has replicas. A crash after the cut leaves a shorter file, which the next
start fills in the same way. Our first idea was to write the missing statement into the damaged slot. But a slot may also be the torn end of a write that was never acknowledged, and then nothing belongs there.

We did not copy a receipt's evidence forward at each seal. It is 100 bytes a device, for good, and the published folder has it all.

## Cost

A start with a damaged file reads that cohort's statements from the logs twice. `cohort except` on a frozen list makes a few more reads. Neither was measured.

A registrar that restarts while a newly added log is down stays unready until that log answers, since it may be the one that holds the records. It refused every call in that state before, too. We left that: the only other witness is
the log before it, which may be one that a recovery has abandoned.
