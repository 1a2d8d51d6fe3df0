# Windows held nothing back once edges were many

**Found** by a model that reviewed the design. With 175 edges and a third too many lookups, no window stopped any.

**Cause.** Each edge got at least 16 places, and only an edge whose own queue had stood for 50 ms got a window at all.

**Fix.** The edges of a token share those places, and their queues stand together. [The decision](../windows-stay.md) has the figures, and the design that lost.

**Tests.** `TestWindowsHoldBackTheExcessOfManyEdges` and `TestTheExcessOfTwiceTheCapacityStaysAtItsEdges` fail without the fix.
`TestAStallsBacklogIsSentWhole` shows the related loss at the edge.
