# An outdated folder passed while the nodes were silent

Two testers, both models, showed that `init` made other keys for a running log while the nodes were stalled (ledger/06, K15), and that `erasures --withdraw` and `edge init` never asked (admitted/20).

**Cause.** A node that did not answer counted as having no later revision.

**Fix.** A roll call tells three kinds of node apart: one that answers, one whose machine says that it is stopped, and one that is unheard. If any is unheard, most sequencers or most witnesses
of some log must answer, or the operator must say `--nodes-down`. A folder that still has its first log's voucher is exempt, since its machines may not exist yet.

**What failed.** A call's error does not always say why a dial failed, so a stalled node passed for a stopped one at the second attempt. The roll call now makes its own handshake.

At first the command still went on if every node was stopped, so that a log could always be added after a disaster. That is just when an operator works from a backup of the folder.
Now `init` and `rotate` make no revision without the flag unless some node has answered. Writing the same revision again needs none.
We thought of deriving a new log's keys from the secrets, so that every folder would make the same ones. A thief of the secrets would then have the keys of the log that replaces the stolen one.

**What is left.** The flag is the operator's word. The folder also passes if every node that has the later revision is stopped, and one that missed it answers. The nodes refuse other keys for a log that they know. `token` and `kubernetes` need no answer.

**Cost.** A refusal takes twelve seconds.

**Tests.** `TestNoRevisionIsMadeWhileNodesMayBeRunningUnheard` and `TestAnOutdatedFolderWithdrawsNoErasureAndMakesNoEdge`. Both cases pass. `TestAnOutdatedFolderMakesNoKeysWhileEveryNodeIsStopped` was an expected failure until the second fix. Five tests and the script `confirm` rotate with no node running, and now give the flag in their set-up.
