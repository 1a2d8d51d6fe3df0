# Leads on edges

Two of the testers' leads were bugs, and are fixed: [a panic](bugs/choosing-a-peer-could-panic.md) and [a closing update](bugs/a-closing-update-was-saved-and-refused.md). The following were only read, and not run.

| Lead | Reading |
| --- | --- |
| A ready edge never takes new authorities from `edge.json` | True, and open. `SetServers` records them as seen, so it does not take them up once the edge has lost its servers either. It matters only if no server that the edge trusts names them, and a restart takes them up. Taking them later by itself could bring back a stolen authority from an outdated file. |
| Clients that share a pipeline end each other's requests when the authorities change | True, and `Forget` says so. A connection that a dropped authority certified must end, and the clients repeat their requests. |
| `admission/turn.go` with one core | Work of the lagging classes waits while an epoch is applied, on purpose. The apply's end hands out turns again. A lookup that is queued behind such work waits too. |
| `route/report.go` ignores the least size | True of the proof that answers a report. We did not follow it to an effect. |
| `relay/batch.go` marks sound servers failed | Unsettled. A part that the edge cannot parse is passed on, but does not count as being ahead of the log. |

Two were not examined: long updates at a paused server, and one token's uploads on a shared connection.
