# The seal depended on its command, and on nothing that it should have

Cases record/92 (N30), record/03, argued/01 (N29) and move/07, class 2, and stress/04, class 3. Found by the testers of the record, argued bugs, the move and stress, all models.

## How it showed

- A `migrate seal` that died just after the old log's last entry stopped sign-ups, lookups of absent labels and `Monitor`, while `status` exited with 0.
- With one cell silent the command lived, and the same outage lasted up to a minute.
- With the auditor gone the seal succeeded, and the sealed log could never again give an answer that a phone accepts.
- The seal did not wait for a lookup server that was loading.
- The fence went on freezing accounts after the new log had lost its sequencers.

## The causes

Only the command copied the final head to the new log, after a dozen reads that each waited for the same silent replicas. Nobody asked about the auditor. A loading server refuses the question about its memory,
and that was taken for readiness. The movers judged a log by whether its servers answer, and servers go on answering with no leader.

## The fixes

A replica of the new log already polled for the record of the final head. It now also asks the old log for the proof of its seal, checks that as a phone would, and writes the records itself. The command runs the same function.
We chose the replicas over the movers because an operator may well have stopped the movers by then. `status` exits with 3 until the record exists, and `KeyferrySealUnfinished` fires.

The operator's reads and records ask the next replica after a short wait, and take the first answer. The seal waits for a head of the auditor's that is newer than the call, and for a lookup server in any phase but serving.

The movers and the seal share a test of the new log: besides ready servers, it must have been seen to sign within two periods and a second. One sign covers a lost leader, a halt and a cold start, and it needs no call that a node of 0.4.0
would refuse. `status` came to share it [later](three-tests-of-a-logs-health.md).

## The argument

The record of the final head opens the new log to every label. It used to rest on one old replica's word that its head was final, as passed on by the operator. It now rests on a search at that head, under the old log's signature, whose last
entry holds the seal and names this successor. A sequencer admits a seal only when no label lacks its tombstone, so whoever writes the record, it is true. All writers make the same bytes, and a reserved label has one version.
A thief who has the old signing key and a replica's certificate can now get a false final head recorded without the operator. The recovery from that theft then needs a further log.

An auditor can die between the check and the seal. The proof then lacks its signature, so nobody records the final head, and the successor has not taken over. `recover` into it is therefore still open, and phones cross on a notice that
the recovery keys sign. If the auditor returns first, the seal finishes by itself. When we tried that way out on real processes, a local `recover` refused it, because the sealed log still had a leader and so was "working". It now
looks at whether the log has ended. The script `stranded` follows it through. A log that 0.4.0 sealed without its auditor has its final head recorded, and needs a recovery into a further log.

## Tests and cost

In the simulation: `TestASealFinishesWithoutItsCommandOrAMover`, `TestASilentCellDoesNotDelayTheRecordOfASeal`, `TestAnAuditedLogIsSealedOnlyWithItsAuditor`, `TestAClosingAuditorThatIsGoneBlocksNoSeal`, `TestNoLogIsSealedWhileItsSuccessorCannotSave`,
`TestASealWaitsForALookupServerThatIsLoading`, and the sequencers' row of `TestAMoveWaitsWhileTheNewLogCannotAnswer`. `TestAReplicaThatGetsTheSealLateDoesNotAnswerWithItsAbsence` had relied on the command failing when
one replica was cut off. It now requires success, and keeps the replica away for as long as before.

Until it takes over, each replica of the new log makes one more call every two seconds. A move sets off one period later, and a seal takes a period or two longer. None of this was measured at full size.
