# A removed server kept an edge ready

Class 3. **Found** by a tester, a model. An edge that reached none of the cluster's servers passed `/readyz`, because a removed node still ran and was among its seeds.

**Cause.** Any answer counted as contact, unless it was the registrar's. **Fix.** Only an answer from a server that some log lists counts.

**Test.** `TestARemovedServersAnswersKeepNoEdgeReady`.
