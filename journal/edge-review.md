# A second reader's review of the edge

The edge had had no review. A reader who wrote none of it checked its argument against the code, and then followed `docs/edge.md`
on clusters made with `init` and `node`. Everything ran on three cores of a crowded machine, so no wait here means much.

## What was wrong

| Fault | Effect | Fix |
| --- | --- | --- |
| The edge verified the seal and the tops, but kept the first closing of the `successor` record unchecked. | One server's damaged reply would reach every returning phone until the edge restarted, and a retry got the same bytes. | Two servers must give the same bytes. A log's only server must give them twice. |
| net/http ends an HTTP/2 connection for headers well past its limit, which was 8 KiB. | Behind a proxy, one phone could fail every other phone's requests on that connection. | net/http decodes 64 KiB, and the gateway refuses that one stream. Longer headers still end the connection. |
| A connection's `busy` was a flag, which any stream's end cleared. | A full edge could evict a connection with updates in progress. | It is a count. |
| The search before each update went under the edge's token. The overload drill found this one. | A backlog of updates filled the edge's share of lookups at the servers. | An owner's search keeps its token. |

Verifying a closing would be stronger than agreement, but the verifier needs the phone's ladder keys, which the edge lacks. Two servers with the same fault still poison it.

A first version sent each unconfirmed closing to a server other than the one that had answered. It was dropped, because with two servers, one of them hung, every
closing would first wait 10 s. So agreement is left to the usual choice of servers. Two runs of 12 phones and two servers replayed 0 and 10 closings. The first is
unexplained, though the edge may have preferred one server throughout. In a wave of 400 sleepers the edge kept 99.2% of the shared answers before the change, and 99.3% after it.

## What held

- A seal's source with each byte damaged in two ways, in six shapes of log, was always refused or harmless.
- Through an edge: a move, a seal, returning phones, a recovery, an erasure, and lookup servers paused, killed and added.
- With all servers paused for 32 s the edge failed `/readyz`, and it served again after them.
- A limited token was refused alike in a lookup, a sync, an earlier version and an update, before and after the seal.
- Over both versions of HTTP: an expired token that the edge had cached, a rate, and a dropped key while the edge's own token was dead. Oversized, slow and abandoned requests left no connection open.
- The edge followed a rotation of the authority, and restarted after it.
- The `small.toml` rehearsal had no violation, before the fixes or after. The second run shared its cores with two other clusters. It missed 16 operations, and a shard's sleepers took 28 s in place of 2 s, so it should be repeated on a quiet machine.

## Not tried

A real proxy, an identity provider's keys, an audited log, a recovery of a sealed log, and phones of 0.5.0.
That anonymous requests keep to connections of their own was only read in the code. Package `edge` has no test of it.
