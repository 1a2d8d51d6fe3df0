# `status` was green while phones failed

The testers of apps and of upgrades, both models, found these. In each, the report lacked a fact.

| Case | What was missing | Fix | Test |
| --- | --- | --- | --- |
| apps/15 | The new log's replicas could not reach the old log's, so no moved account could update. | Replicas say whether their poll for the seal is answered. | `TestAReplicaSaysWhetherItReachesThePreviousLog`, `TestReplicasThatCannotReachThePreviousLogHoldUpAMove` |
| apps/08 | The servers had no token keys. | Their vitals say so. | `TestServersThatLackTheTokenKeysAreAnOutage` |
| upgrade/06 | The successor did not reserve, so it refused revisions, and labels stayed frozen. | That is an obstacle. | `TestNoLabelMovesFromALogThatTakesRevisionsToOneThatDoesNot` |
| apps/03 | The page's folder had missed a revision. | That is the first trouble. | `TestAnOutdatedFolderWithdrawsNoErasureAndMakesNoEdge` |

`migrate start` and `resume` refuse the first three. The page also crashed when its folder was reloaded during a collection (apps/02), so a report now keeps its layout. Only the case shows that one.

The four cases of apps pass. upgrade/06 rolls from 0.5.0, which is now refused, and was not adapted.

**What is left.** The movers do not hold a move that is under way for any of the three. A lookup server that is cut off from the replicas shows only once it lags.

**Cost.** One more call to each replica of a log whose predecessor runs.
