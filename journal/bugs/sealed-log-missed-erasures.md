# A sealed log took a short list of logs for a whole one

**Class 1** (operator/09, argued/18, and the part of argued/03 that is about `erase`). Found by the testers of the operator's commands and of argued gaps, both models.

**How it showed.** A sealed replica whose `config/` lacked the next log confirmed an erasure and went on serving the value. One that was restored after the log with its erasures had retired served them again.
And `erase`, from a folder that lacked the new log, reported success.

**Cause.** Each walked the logs that its layout happened to list with replicas, and took the end of that list for the end of the chain.

**Fix.** The logs' own records say where the chain ends. A replica has read its erasures only when it comes to a log that is not sealed. It may pass a log with no replicas only if the next one holds a notice of its own and no
final head of that log, which means that a recovery left it and carried its records on. Otherwise it shows no past value and confirms nothing. `erase` fails if any log names a successor that the folder lacks.

**Why `erase` checks last.** By then every replica has the erasure's head. A successor that was named before is seen, and one that is named afterwards is given no erased value.

**Tests.** `TestAReplicaWithAnEarlierLayoutConfirmsNoErasure`, `TestASealedLogShowsNoPastOnceTheLogWithItsErasuresHasGone`, `TestAnErasureFailsIfTheLogsKnowASuccessorThatTheFolderLacks`.

**Cost.** A sealed log that outlives a later sealed one refuses past values after its next start. Logs retire oldest first, so it has retired by then. One more read in each log for each `erase`.

**What lost.** Carrying the records on at each seal would keep such a log serving. Records arrive until the seal, so it would need a second marker that the carrying has ended, for a log that nobody should still run.
