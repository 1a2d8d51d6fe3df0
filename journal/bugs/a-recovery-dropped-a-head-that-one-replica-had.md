# A recovery dropped a head that only some replicas had

**Class 1.** A lead of the tester of backups, a model, whose runs never met it. We showed it in simulated time.

**How it showed.** Every node of a log with cut cells stops just after a head has reached one replica. By default the recovery ended one head earlier, and that period's updates were lost, although every byte of them was in the copies. Phones were told.

**Cause.** A replica syncs an epoch and votes before the head is signed. The recovery counted a copy only up to its own last signed head.

**Fix.** A copy that holds an epoch with no head takes that head from any other copy, in memory.

**Argument.** It makes the same checks as a running replica does of a head from its feed: the same header, the same state of each partition, and the log tree's root. The signature was checked when the other copy was opened. So the copy is read as it would have been a moment later.

**Test.** `TestARecoveryKeepsAHeadThatReachedOnlyOneReplica`.

**Cost.** None to speak of.

**What cannot be known.** Heads are synced only with the next epoch. If every replica loses power as the sequencers are lost, the last signature may be only on phones, and the copies cannot show that the epoch was ever confirmed. The manual says so.

**Since then.** [Erasures outlast the operator's folder](../erasures-outlast-the-folder.md) takes up what this entry left open.
