# Moving the wave to the lookup servers

## The problem

With [closing in one descent](owner-close.md), a sleeper still cost the old log's replicas 2.7 ms and the new log's 1.4, with
all data in memory. At full size both logs' replicas share 54 cores, so 2 million sleepers would take 150 s before any read of a disk
or any packet. Meanwhile the old log's lookup servers have 48 cores, which the seal leaves idle, and every leaf in memory with the entry that added it. But
they have hashes only for the frontier, no label's history, and 1.3 GB to spare.

## Options for the trees of distinguished entries

Nine months are 48 such entries, and nearly every node above a few dozen leaves changes between two of them.

| Option | Why not |
| --- | --- |
| Keep every node's value at each entry, as for the frontier | About 100 GB. |
| Store deep levels on the server's empty disk | 12 GB to write after the seal, and several reads for each key. |
| Build during the move | The store is still growing, so the spare memory is unknown, and background work ruins the lookups' tail. |
| **Store the upper levels at the seal, and hash the rest from leaves** | Chosen. We only reasoned about the others. |

The first version stored every level down to its lowest. The lowest is half of that memory, and alone decides how many leaves a path must hash.
Leaving out the two levels above it costs four hashes an entry, and bought one more level within 1.3 GB.

Hashing a subtree again for each entry would cost as many times more as there are entries. So each node yields the list of entries at
which it changed, and a parent is hashed once for each entry in its children's lists. The same code fills the table and finishes a path.

`BenchmarkPastShard` and `BenchmarkPastSearch` take one of the 4,096 shards of 240 million leaves, on a shared machine with the vector build.

| Table, for all shards | One key through 24 entries |
| ---: | ---: |
| 251 MB | 684 µs |
| 503 MB | 333 µs |
| 1,006 MB | 172 µs |
| 2,013 MB | 86 µs |
| 4,026 MB | 45 µs |

A shard takes 27 ms to build, so a server takes 110 core-seconds, or about 18 s on the six cores that lookups leave it. Every server does the same
work. Sharing it out would save most of those seconds, and we have not built that.

## Who holds the label

Either a replica plans the proof and asks a lookup server for the paths, or the lookup server asks the replica for the label. We chose the second. The
label's later versions are a few kilobytes and the paths are a hundred, and the phone's connection and token are then off the replica too.

An owner who missed two versions in one window needs an entry that is not distinguished, whose upper hashes nobody has but the replicas. The
lookup server finds that out before it hashes anything, and passes the request on. So it does with contacts' monitoring.

## Answers that every phone shares

Every sleeper closes the `successor` label from one of 48 entries, and nine of its sixteen questions to the new log are about reserved labels. A router
now keeps those answers for its latest head. For the new log we could not tell the gain from the noise: its share of the servers' time went from 44% to 39%, in
one run each.

## Results

The drill had 400,000 accounts and all 47.3 million heads, with one cell of four replicas and two lookup servers for each log, on a shared machine at a load
average of 36 to 39. Each column is one run of 30,000 sleepers.

| ms a sleeper | e95fba1 | 839a77e |
| --- | ---: | ---: |
| The old log's replicas | 2.71 | 0.81 |
| Its lookup servers | 0 | 0.76 |
| The new log's replicas | 1.38 | 1.01 |
| The generator, which shows the noise | 2.70 | 2.22 |

A table at that size has a few dozen leaves under each lowest node, so a full-size lookup server will spend most of a millisecond more.

## The proof to the final head

We did not serve it as static tiles. A retired log's [archive](../docs/specification.md#retirement) already is such tiles, and by its format a proof takes
three tiles of 8 kB and the index, where the search for the seal takes 19 kB in one request, before its short form. The tiles would come from a CDN,
but they hold no timestamps. A view update shows that the ancestors of a phone's frontier are no earlier than its own head. Without that, an
entry that was distinguished for a contact could fail to be so for the owner. So tiles prove consistency, which is all that the archive claims, and a phone
that goes on to close would need the view update anyway.

In one profile a proof from a head of the sleeper's own took a replica about 120 µs, mostly in reading the log tree. That is 24 cores for 10 s, if the file
is cached. Replicas read it at the seal, and now start from its end, since few phones hold a head from its first half.

## Monitoring's p99 of 120 s

No call took that long. The fleet counts a refused `Monitor` as two minutes, and more than one in a hundred were refused. We replayed 817 calls through
nine faults, a move and a seal. With 0.2.0, 15 were refused, and with the code of that morning 24. All were refused because the successor had yet to record the
final head, in the three seconds after the seal, during which the successor's leader was paused. The other eight faults cost none. We had suspected a request that hung on a paused replica.

`Monitor` now looks again for the record, for as long as the seal is under 30 s old. The same replay then had no refusal, and a p99 of 2.6 s.
An older seal is refused at once, as before, so that a log which never
records it cannot hold up every call.
