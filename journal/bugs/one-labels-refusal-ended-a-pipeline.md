# One label's refusal ended a pipeline

Found by the tester of the suspects, a model, as suspects/07. Class 2.

**How it showed.** In a move, lookup cells lost the voters for 5 s of a 60 s lease. A tenth of an edge's lookups failed, though only 2% of the labels were below the horizon.

**Cause.** One unanswered question about the fence makes a server unready, and an unready server ends the connection of each request that it refuses. A pipeline holds many phones' lookups.

**Fix.** A pipeline stays open while that question is the only reason. The server is still unready, and still ends a phone's own connection, since a peer may do better.

**Cost.** None for lookups. An edge that reaches such a server through a balancer of connections stays on it until its lease ends.

**Test.** `TestOneLabelsRefusalEndsNoPipelineWhileALeaseRuns`. [The seeds and cases](../leases-after-the-fixes.md) are listed together.
