# A false vouch lost an erasure

Found by seed 104 of `TestRecoverySeeds`. The test and the manual changed, and the product did not.

**How it showed.** A recovery asked for no waiver, and served a value whose erasure had been confirmed. We first suspected the seed's two failed erasures, which played no part.

**Cause.** To make a fork, the test restores a log with its witnesses, and its operator vouches for it, which the manual forbids. In this seed no other log had nodes,
so every keeper went back to before the erasure. Its only record was in a folder that the operator lacked. The voters then served, so the keepers called themselves refilled.
[The argument](../erasures-outlast-the-folder.md#why-it-is-safe) assumes that a log which was restored whole does not serve. That holds only while nobody vouches wrongly.

**Why the product stays.** Take a second history, in which every node loses power at the moment of the backup, nothing is erased, and the operator vouches truthfully. No disk that
the recovery reads need differ between the two. So a rule that refuses the first refuses the second, and for good, since no later event proves the record whole. Every recovery after
a blackout would need the waiver, and the nodes would have to store their doubt. We did not build that. A false vouch was already a stated limit that loses updates, but the manual did not say
that it loses erasures. It now does, and says to gather the trails.

**The test.** Its operator follows that advice only if the fork restored every keeper of a log with witnesses, and brings only the folders that became distant since the backup. Such a folder may hold
earlier records too. No check and no random draw changed, so the value must still be erased. With no witness the recovery must still ask, and with another log's keepers it must still need no trail.

`TestAnErasureOutlastsARestoreOfAWholeLog` holds the boundary. If nobody vouches, the recovery refuses. After a false vouch, another log's keepers suffice, and so does the trail.

**What is left.** The value comes back if an operator vouches for a restore of every keeper, and then recovers without the trail.
