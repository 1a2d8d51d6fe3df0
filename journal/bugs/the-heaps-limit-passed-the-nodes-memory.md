# The heap's limit could pass the node's memory

N24, class 2, known from `a-full-server.md`, which chose it. After each collection the limit was set some room above what was alive, with no ceiling, so that a full server would not collect without a pause. Helm makes `memory` a hard limit,
so there the node would be killed with garbage still to collect.

The limit now stops a thirty-second short of `memory`, and at most 64 MiB short. Near that the room shrinks. It follows the most memory that the node has had since it started, because its budgets do not fall until it restarts.

A ceiling alone would bring the stall back on large lookup servers, since the runtime collects 3% below its limit. So their budget now leaves a quarter of the usual room under that mark even when every budget is used up. By calculation that costs nothing
up to 25 GiB, 0.5% at 30 GiB and 2.4% at 128 GiB. We ran no server of that size.

`TestTheHeapsLimitStaysWithinTheNodesMemory` and `TestAFullLookupServerHasRoomUnderItsCeiling` show it. The chart's test again requires a replica's limit to be within its memory, which 7025c9a had dropped. That test needs a control plane, and we did not run it.
