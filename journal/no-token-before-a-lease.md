# No token is honoured before a lease

## The problem

A sealed log's server needed [a lease](leases-carry-token-keys.md) only to show a value. One that restarted from old files, and could not reach the
running log, therefore let a dropped token key learn whether a label has a tombstone. That tells who has an account. An expected-failure test showed it for a search.
Reading showed two more ways: monitoring gives a label's count of versions, and so do the refusals of an update.

## Options

We compared these by argument, and built only the last.

| Option | Verdict |
| --- | --- |
| Store the keys that the server has heard of. | The whole disk goes back, and that file with it. |
| Ask most of the sealed log's other servers. | A sealed log is the one kind that can be restored whole, so they may all be old. |
| Need a running lease for every answer about a label. | An outage of the running log would then stop every closing, one lease later. |
| **Need one lease since the process started, for any token that asks about a user's label.** | Chosen. |

## The argument

A drop is finished once every node has the new files. A process that ran at that time has read them, and keeps the highest revision that it knows.
A process that starts later honours no token for a user's label until a lease has named the keys. That lease was asked for after the start, and so after the drop,
and its leader has heard most sequencers. The key is checked after the wait.

A review by a model that had not written this found one gap. A sealed log needs no clearance, so its sequencers could all go back and still grant a lease, which a replica
took while it caught up. They now grant none after a restart. `TestASealedLogsOwnLeaseDoesNotSpeakForTheTokenKeys` fails without that.

The check is in the router, where a server takes on the queries that it will answer itself. So it covers searches, monitoring, closings and updates, alone or in
a batch, on replicas and lookup servers. A query that is passed on is checked by its holder. A server of a running log has always had a lease by then, and pays one atomic load and one comparison of keys.

## What it costs

Heads, consistency proofs and the log's own records need no lease, so P4 holds with every later log down, even after a restart. The sealed log needs no sequencer.
A server that has had one lease closes sleepers for as long as it runs.

Only a server that *restarts* while it cannot reach the running log refuses more than before. Our earlier guess, that this would make sleepers depend on the new log,
was wrong: such a replica already refused every closing until it had read the erasures, and the tombstone that it could show led to a log that it could not reach.
If that server alone is cut off, its refusal is `unavailable`, and the phone asks another. It stays ready, since otherwise an outage of the running log would take every
sealed server out of its balancer, and heads with them.

While no replica of the running log has been upgraded from 0.5.0, none can pass a lease on, and a sealed server goes by its own files as that release did.
