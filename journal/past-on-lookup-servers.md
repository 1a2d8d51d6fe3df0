# The past, on the lookup servers' disks

## The problem

Release 0.3.0 [closed a sealed log from a table in memory](wave-on-lookup-servers.md), which each lookup server built after the seal. At full size that table took
minutes to build beside the lookups, and the last of the collector's room. All the rest of a sleeper, and all daily monitoring, still [read across a cell of voters](voters-at-full-size.md).

We first counted what a sleeper asks, in a drill of 1,000 sleepers with all 47.3 million entries. An entry is *other* if it is neither distinguished nor on the frontier.

| Question | For each sleeper | Keys | Distinguished entries | Other entries |
| --- | ---: | ---: | ---: | ---: |
| Old log: closing its label | 0.96 | 6.5 | 25 | 0 |
| The same, having missed two versions in a window | 0.04 | 38 | 23 | 15 |
| Old log: climbing a contact | 0.37 | 3.3 | 0.8 | 0.4 |
| New log: the update that shows the copy | 1.1 | 2.1 | 0 | 2.7 |
| New log: monitoring as the owner | 1 | 1.3 | 6 | 0.7 |

So a table of distinguished entries could not be enough. Even in the old log a sleeper reads 0.7 other entries, and a replica needs every peer of its cell for each of those.

## Options for an entry that is not distinguished

A lookup server has every leaf with the entry that added it, so the question is only which upper hashes to keep. We reasoned about these, and built the last.

| Option | Why not |
| --- | --- |
| Keep each entry's top, down to the shards | 262 kB an entry, and a shard of the old log then takes over 10 ms to hash. |
| Keep snapshots, and hash in the leaves since | Half a window's leaves change nearly every node that is kept. |
| Keep each upper node's history | 7 GB for every level, and a read for every sibling. |
| Check the copy at entries that all phones share | It changes what a phone checks, and does nothing for the old log. |
| **Keep the history of every sixth level, in order of time** | Chosen. |

The tree is cut into tiles six levels high, down to depth 18. A tile's history is the changes of its 64 lowest nodes, in blocks of 8 kB that each start with all 64. So a path at
any entry is three reads, 189 hashes, and the leaves under one node. Those hashes end in the root that the log has signed, so the files need no checksums and no trust. The same
code appends each epoch as it is applied.

Every entry of nine months would have taken some 30 GB, of 22 that were free. But the entries that phones ask about lie high in the implicit tree: closing descends only until two versions part, and a
climb starts on the frontier. So for old entries we keep one in 2,048. That nearly empties the two upper tiers, and saves little in the lowest.

Tiles would be too slow for a closing's 25 distinguished entries, so those keep their table. It is the one of 0.3.0, at 2 GB, moved to a file in which one read of 12 kB has a key's last three levels for every entry.

## Scratch files

We had meant to keep the files over a restart, with a format and a version. But a restarted server has a gap between its files and the leaves that it has just loaded, and
closing that gap is the same work as building. So the files have no names, and the process takes them with it. There is no format to keep, nothing to recover after a crash, and no litter. The price is that a
restarted server passes monitoring on to its peers for some minutes.

## The label

A record has only the last value and its ladder. The position and commitment of any other version are in its leaf, which the server can find with its VRF key. For an owner who missed only its
tombstone that is about one evaluation, and no call to a replica. The prover used to bisect all of a label's versions to find the greatest at an entry, which would have cost an evaluation at every step. It now climbs the
ladder, whose steps the proof needs anyway. Only earlier values come from a replica, and each is checked against its leaf.

## The proof from an old head

The log tree's entries are in a file, in runs of 256, and all above them is in memory. A view update also names the head's ancestors, and each of those needs its own way up. They all end a run, so that
way is in memory too, and a proof makes one read. Checking the whole run took 80 µs a proof. With the heads of its groups of 16 beside it, it takes 23.

## Results

All figures are from a shared machine of 32 cores, at a load average of 50 to 120.

A build of a whole tree of 240 million synthetic leaves, on 8 threads (`go test ./internal/store/past -bench Build/old -benchtime 1x -cpu 8 -shard-bits 12`), took 77 s and 466 core-seconds. It wrote 15.7 GB, and its
process peaked at 0.5 GB. The log tree took another 16 to 25 s in drills. Our first version copied that from one replica in one task, and took 77 s.

| One key, with the files cached | First version | Hashing in batches |
| --- | ---: | ---: |
| Old log, 24 distinguished entries | 181, 196 µs | 119, 125 µs |
| Old log, 4 other entries | 495, 459 µs | 404, 344 µs |
| New log, 4 other entries | 112, 105 µs | 107, 115 µs |

In a drill of 80,000 accounts, 47.3 million entries and 20,000 sleepers, lookup servers answered 150,411 monitoring questions and the voters 29. A sleeper cost the servers 2.9 ms: 1.8 on the old log's lookup servers, 0.9 on
the new log's, and 0.2 on the old voters, who sent values. It received 114 kB, and 244 at p99. No part of that profile was over a fifth. Checking tokens was 8% of the old log's servers, and 20% of the new log's.

That drill's tree is small. From the table above we expect a sleeper to cost about 1.3 ms more at full size, before any wait for the disk, so the target of 3 ms is probably missed.

With nothing in the system's cache, a key's 24 distinguished entries took 800 µs, which was seven reads in a row. A proof now asks for all its rows of the table at once, and one key then takes 300 µs.
A table twice as large took a cached key from 142 to 90 µs. We left it, since the disk has no room. [Later](a-cheaper-past.md) we took it.
