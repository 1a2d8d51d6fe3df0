# A lease on two clocks, and readiness that follows it

## A frozen machine

A server timed its lease by `CLOCK_BOOTTIME`, which runs through a suspend but may stand still while a hypervisor has the machine frozen. On waking it
would answer for labels that had moved meanwhile. The simulator's pause let clocks run, so no seed could show that. With `Machine.Freeze`, a thawed
replica and a thawed lookup server gave moved labels' old values, which breaks P3.

A lease now ends when either the uptime or the wall clock says so (2a0141b). Ending one too early costs only a question to the leader, so a wrong wall clock can do no
harm to safety.

The leader must not do the same. It waits leases out, so its danger is a clock that leaps ahead, as only the wall clock does. A clock that stops makes it wait longer.
It grants a lease only after a round of Raft, which needs no clock. So its side is unchanged.

One gap is left. If a machine thaws and answers before its wall clock is set right, both clocks are wrong together. Nothing inside the machine can tell, short
of asking the leader at every lookup. The README states that as an assumption.

## Readiness

A server that was cut off refused every lookup, while `/readyz` stayed 200 and phones kept their connections to it.

The plain rule, ready only with a lease, fails when the sequencers are lost: every server would leave the balancer at once, although all can still prove
tombstones, which lead phones to the next log, and answer monitoring. So a server whose renewals fail asks the cells above it for a lease. If most of them answer
that they have none, the trouble is the log's, and it stays ready. Silence is no evidence, or a server that was cut off would stay ready too. It asks while
its lease still runs, so there is no moment at which all are unready.

A server that is not ready also closes a connection on which it refuses, since a balancer that forwards TCP moves only new connections. We did not close at every
`unavailable`: in an election all servers refuse the labels near the fence, and the reconnections would come just when they can least be borne.
