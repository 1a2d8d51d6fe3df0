# A trial recovery started no edge

Seen once by a tester of 0.6.0, a model, and then reproduced.

**How it showed.** After `down`, `recover` in a trial cluster with an edge exited with 3, since a phone could not use the new log.

**Cause.** It started the new log's nodes, and not the edge that the log's URL names.

**Fix.** It starts any edge that is stopped.

**Test.** `TestARecoveryOfAClusterThatIsDownStartsItsEdge`, which fails without the fix.

**Cost.** None.
