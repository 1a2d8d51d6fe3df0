# A careful move

A trial from the docs alone asked for three things before the first step that cannot be undone.

## A credential that only watches

The status page needed the operator's folder, which can also erase labels, mint tokens and start a move. `init` now writes
`viewer/`, with a certificate in a role of its own and no keys. A call is closed to that role unless it lists it, so a call
that is added later is safe by default. Five list it: a node's vitals, a replica's and a sequencer's state, the cohorts'
counts, and reading a reserved record. The command that reports a move's progress uses the movers' call, which can also
report a sweep, so `migrate wait` stays with the operator.

## The dry run

Nothing counts the bytes of values, so the forecast infers their mean from the size of the old log's stores. It was compared
with one real move of 300,000 labels with values of 100 bytes, at a limit of 10,000 a second, with one replica for each log on a
shared machine. Everything was still in the journals, so merged files were not compared.

| | Foreseen | Measured |
| --- | ---: | ---: |
| Growth of the old log | 169 MB | 139 MB |
| Growth of the new log | 193 MB | 156 MB |
| Time | at least 33 s | 38 s |

The time is given as a floor, since only a trial shows what the replicas can do.

## A trial of named accounts: not built

A lease is the leader's promise that no rank at or above a mark gets a tombstone. Replicas, followers and lookup servers
answer under it without asking anyone. Staff accounts have ranks all over the range, so a tombstone for one of them breaks
that promise, and a replica that is cut off would serve its old value as current. That is a breach of P3.

| Way | Why not |
| --- | --- |
| Tombstone the named labels with no change to leases | Breaks P3, as above. |
| Announce the whole range, and fence only the named labels | Sound for leases, but no label has one any more. Every lookup would need the leader, for as long as the trial lasts. |
| Choose the hash so that the named labels rank first | The hash is keyed and fixed when the log is created. |
| Carry a set of named labels beside each of the three marks | Sound, as far as we can see. The set must be committed, announced a whole lease ahead, and known to everything that honours a lease. |

The last changes the epoch's format, the sequencers' snapshot, the lease, the read path, the admission of writes in both
logs and the movers' scan. It also needs the simulator to check P3 over it, and nodes of an earlier release must be kept out.
None of that was done, and no part of it is in the code. Until it is, the smallest trial is a small `--percent`.
