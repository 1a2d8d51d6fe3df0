# An outdated folder passed while the nodes were silent

Two testers, both models, showed that `init` made other keys for a running log while the nodes were stalled (ledger/06, K15), and that `erasures --withdraw` and `edge init` never asked (admitted/20).

**Cause.** A node that did not answer counted as having no later revision.

**Fix.** A roll call tells three kinds of node apart: one that answers, one whose machine says that it is stopped, and one that is unheard. If any is unheard, most sequencers or most witnesses
of some log must answer, or the operator must say `--nodes-down`. A folder that still has its first log's voucher is exempt, since its machines may not exist yet.

**What failed.** A call's error does not always say why a dial failed, so a stalled node passed for a stopped one at the second attempt. The roll call now makes its own handshake.

**What is left.** If every node is stopped, the command goes on, so that a log can always be added after a disaster. The nodes refuse other keys for a log that they know. `token` and `kubernetes` need no answer.

**Cost.** A refusal takes twelve seconds.

**Tests.** `TestNoRevisionIsMadeWhileNodesMayBeRunningUnheard` and `TestAnOutdatedFolderWithdrawsNoErasureAndMakesNoEdge`. Both cases pass.
