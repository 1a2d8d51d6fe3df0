# Three answers that another implementation's client could not use

**Found** by the testers of edges and of leads, both models. An edge attached a search for a client that had not accepted the short form (edge/08). It replayed one phone's descent to another that had set the closing flag (edge/13). A server remembered for good that the closing auditor had not signed (leads/16).

**Cause.** The edge passed on what its own pipeline had accepted. The two caches kept answers that depend on more than their keys.

**Fix.** The edge drops the attachment from a plain answer, and keeps no descent. A server keeps no refusal of a closing on the auditor's word.

**Test.** `TestOnlyAShortAnswerHasASearchAttached`, `TestADescentIsNeverReplayed` and `TestTheLackOfAnAuditorsWordIsNotRemembered` failed without the fixes. The three cases pass.

**Cost.** None for our client, which makes none of these requests.
