# Edges lost track of the cluster when their logs ended

**Found** by the testers of edges and of the request ledger, both models: ledger/01, ledger/02 and edge/11. Edges never learned of a recovery's log, so the recovery could not finish. After a retirement, an edge with an empty data folder never started.

**Cause.** An edge could ask for routes only at the URL of a log that was running. It reloaded only the token from `edge.json`.

**Fix.** The nodes that outlast logs now describe the cluster: a shared lookup server at the path of any log, and the registrar. Their answer names no log and gives no lease. `edge.json` lists the registrar, and a running edge takes up the file's servers. It takes up the file's authorities only while it is not ready, so that a stale copy cannot cut a sound edge off.

A cluster with neither a registrar nor a shared server has no address that survives its log. There the operator must copy a new `edge.json`, which `init` and `recover` now say. A file that 0.6.0 wrote lacks the registrar.

**Test.** `TestAnEdgeLearnsOfALogThatIsAddedAfterItsOnlyLogDied` failed in all three variants without the fix. ledger/01 passes. edge/11 would now pass on `init`'s advice alone, so we ran a copy without that exit, and the edge started. ledger/02 has no script.

**Cost.** The registrar accepts pipelines, and one more operation.
