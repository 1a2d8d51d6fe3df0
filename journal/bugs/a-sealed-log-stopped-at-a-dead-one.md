# A sealed log read no erasure past a dead log

stragglers/09, **class 1**. Found on real processes by the stragglers tester, a model.

**How it showed.** A recovery had revived a value, and its log was then moved and sealed. The next log died, and its recovery erased the value. The sealed log served it until the dead log had left the cluster file.
So did a sealed log that had missed any other erasure just before the next one died.

**Cause.** A sealed log's replica reads its erasures from the later logs in order, and stopped at the first that failed or was not sealed.

**Fix.** Wherever that reading ends, the replica also reads each later log that has recorded its own notice.

**Argument.** It destroys nothing new: those are the records that it reads anyway after step 9, and the manual offers no way back after step 7. We had feared a fill that is never published, but that has no notice, and is not read.
It confirms nothing new, since the first reading's failure still stands. A later log that does not answer is passed over, since it may only be waiting for a move.

**What failed.** Our first version asked that log's cells one after another. The client helper, a model, saw in its review that four silent ones outlast the operator's call, so no `erase` could have been confirmed. A test showed that.
They are now asked side by side, for a second in all. The review found no way to destroy or confirm more.

**Tests.** `TestASealedLogHeedsARecoverysErasuresWhileTheDeadLogIsInTheClusterFile`, with the dead log down or running again, and `TestASealedLogNeedsNoWordFromALogThatWaitsForAMove`.
`TestRecoverySeeds` now draws an erasure that no sealed log hears of, and asks those logs before step 9. Several of its first 60 seeds failed without the fix. Seven of 1,800 failed with it, because the model's operator gave that erasure up when a recovery asked.
It now keeps it, and those pass, as do 1,500 fresh seeds from 8,320,000. On a deployment of `init` and `node` the value went within 4 s of step 7, and without the fix it was still served after 15 s.

**Cost.** While a further log is in the cluster file, a sealed replica asks up to four of its replicas every five seconds and for each confirmation. A silent one adds a second. Not measured.

**What is left.** The replica learns at its next poll, five seconds on, or up to six later if the dead log's machines are silent. Step 7 waits for no server, so one that cannot reach the new log serves the value until it can.
