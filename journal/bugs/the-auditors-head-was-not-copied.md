# A replica that copied its data did not get the auditor's head

The find ledger/01, class 2. Found by the ledger tester, a model.

**How it showed.** An audited log was sealed, and its auditor switched off. A replica that was then added to its only cell never became ready, and sleepers were refused. So did voters that were all refilled from a follower.

**Cause.** A repair copies from the replica's own cell and from followers too. The auditor's head is no part of a copy, and a voting replica asked only the other voting cells for it.

**Fix.** Each round of asking ends with one more replica of the log, taken from each cell in turn. The head is verified against the replica's own log as before, so it does not matter who sends it. A follower needs no change, since the cells above it get the head.

**Test.** `TestAReplicaGetsTheAuditorsHeadFromWhoeverItCopies` fails in both ways without it. The tester's script passes in both modes.

**Cost.** While the auditor is silent, a round has one more call, which waits for up to 0.4 s. Not measured.
