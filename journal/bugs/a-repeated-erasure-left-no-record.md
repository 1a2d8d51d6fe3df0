# A repeated erasure left no record for a sealed log

toolshed/01, **class 1**. Found on real processes by the toolshed tester, a model.

**How it showed.** A sealed log's erasure was recorded in the next log, which was then recovered from an earlier backup, without that trail. The operator erased the label again, as the manual says, and got exit 0 from three replicas of three.
One that had been down for the first erasure, or that was restored later, served the value.

**Cause.** The replica that the command asked had dropped the values, and answered that nothing was left to do. So the command wrote no record. One replica's disk had stood in for the log's.

**Fix.** A sealed log refuses the erasure of every label that has a past, so each run records it in the next log. The sealed log's replicas must run this release.

**Argument.** The further records name only labels that this command erases, and whose past that replica has already dropped. A sealed log takes no later value. The client helper, a model, reviewed it and found no fault.

**Test.** `TestARepeatedErasureIsRecordedAgainForASealedLog` fails without it, and both forms of the tester's script pass.

**Cost.** One record, and so one head, for each repeat of up to 2,048 labels.

## The same in a recovery

We looked for the mistake elsewhere, and showed it in simulated time only. A recovery with `--erasure` had a sealed log drop a value, and the filled log was then lost with that record.
The next recovery read a sealed copy that had dropped the value, asked nothing and recorded nothing, so a restored replica served it. Such a copy now raises the same question as any other.
Nothing more is destroyed unless the operator names the erasure. `TestARecoveryRecordsAgainALateErasureThatASealedCopyHasHeeded` fails without it, and 900 fresh seeds pass. The same helper reviewed it.
