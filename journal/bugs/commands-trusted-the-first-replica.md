# Commands trusted the first replica

The tester of serving, a model, hung the first cell's disk. `migrate seal` then sealed a log whose auditor was down (serving/03), and `receipt record` failed every time (serving/04).

**Cause.** Both took the first replica that answered for the present state of the log.

**Fix.** The seal takes the present head from the leader. Each attempt at a proof begins at another cell. Neither costs a call. `checkFits` still reads the first replica, within its margin of two.

**Tests.** `TestAStaleReplicaDoesNotPassForAFollowingAuditor` and `TestAReceiptIsProvedPastAStaleReplica`. serving/03 passes, and serving/04 has no script.
