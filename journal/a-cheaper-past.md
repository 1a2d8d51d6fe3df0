# A cheaper past

## The problem

At full size [a sleeper cost the servers 8 ms](the-whole-story.md), against 3. In the wave's profiles, reading [the past](past-on-lookup-servers.md) was 23% of an old lookup server and 11% of a new one.
The old ones' disks answered about 16 reads for each device, at a fifth of the rate that we want.

We counted again what is asked, in drills of 40,000 accounts with all 47.3 million entries. A *path* is one key in one entry.

| Who asks | Question | Keys | Paths from the table | From tiles | From the present |
| --- | --- | ---: | ---: | ---: | ---: |
| A sleeper | Old log: closing | 7.4 | 91 | 0.9 | 25 |
| | Old log: its contacts | 1.3 | 1.3 | 0.5 | 0 |
| | New log: the copy, and monitoring | 4 | 2 | 12 | 2 |
| A daily monitor, in a move | Old log: contacts and its own versions | 2.6 | 0 | 5.2 | 9 |

**We had blamed the sleepers for the old log's tiles, and were wrong.** They read almost none. By these counts the tiles in that profile were mostly the daily monitors', at about 5 ms each.
And the new log's table was empty, since a server builds it when it starts, and that log was then a few entries long.

The old benchmark could show neither: it asked a stand-in tree for four adjacent entries. `BenchmarkPast` (8d5fb40) asks the real store, with shards of full size, in the shapes that we counted.

## The lower end of a path

Below the tiles, a key has some 900 leaves to hash. But a monitor's entries are near the frontier, whose hashes the present stores down to buckets of a dozen leaves. A node that has one value at the kept
entries on both sides has it in between too. In a bucket that differs, the leaves' own entries say whether either side's value will do. So only what changed is hashed (65c7a1d).

That first took four keys only from 770 to 565 µs. The time had gone to waiting for memory, in the buckets' chains of late leaves. Skipping the chains for entries before the first late leaf, and touching 16 buckets together, gave 200.

## The table

A key took seven reads, each of all 50 entries, though the mean sleeper wants 15. Now a row has all that a key needs below its shard, ordered by entry, so it makes one read of just that range. Upper siblings are repeated in every row.
The levels above the shards are in memory by node and not by entry, so a key's entries share lines of the cache.

| Six keys, in two alternating runs | Table | Files cached | Not cached |
| --- | ---: | ---: | ---: |
| Before | 2.1 GB | 565, 584 µs | 1,255 µs, and once 87 ms |
| One read (`tableLeaves` 256, `rowHeight` 3) | 2.8 GB | 443, 377 | 752, 1,451 |
| **That, and a level deeper** (128 and 4, a8a31e6) | 4.5 GB | 313, 234 | 682, 492 |

We had expected the deeper table to gain a third at most, and to lose some of that to the disk. It gained more, so we spent the 2.4 GB. Half of what is left is SHA-256.

The table also had code for nodes with fewer than two leaves. Tiles have every entry that it has, so such rows now go to them.

## Tiles

After a move, phones pass through 83,000 upper tiles of the new log, each many times. The cache had 4,096 places. It is now the library's, and takes a sixteenth of whatever memory the store has left, which the new log's servers have and the old
log's lack. A hit does not move an entry up. That saved less than we hoped, 5 µs of 180, since finding the entry is itself several waits for memory. A key's next entry also reuses the last block, and hashes only above the slots that changed.
Old entries' blocks are all asked for before the first is read, which took four cold keys from 908 to 635 µs.

We reasoned about these, and built none.

| Option | Why not |
| --- | --- |
| Inner nodes in the tiles, so 14 hashes and not 63 | Hashing is a third of a tile's time. In the old log it would double the largest file. |
| A fourth tier for the new log | It would save perhaps 35 µs of a sleeper, for 1.5 GB of memory and more work in each epoch of the move. |
| Keep the table down to the buckets, as changes | 3.7 GB more, and a second read that would cost what it saves. |
| Build the new log's table again as that log grows | Only two or three of its 12 paths are at distinguished entries with many leaves, and the cache now has those. |

We did try better compression again, at full depth. Of a closing's 76 kB, 55.3 are distinct, and Snappy leaves 57.1. Its slower modes leave 57.4 and 56.9. Fewer bytes need fewer paths.

## The replicas' part

In the wave the old replicas spent 2,200 core-seconds, which is 1.1 ms a sleeper. We first put that down to a lookup server that was killed. Then we counted, in a drill of 60,000 sleepers:

| | Requests | Paths | Of those, not held | Entries that no other phone wants | Of those, not held |
| --- | ---: | ---: | ---: | ---: | ---: |
| Passed on, for want of an entry | 66 | 25,199 | 262 | 7,102 | 108 |
| Passed on, since the owner missed over 1,024 versions | 24 | | | | |

So one sleeper in a thousand sent a replica a hundred such entries, for want of two. At full size that is 400,000 entries, each of which takes the roots of all 256 partitions. At a few milliseconds each, they would explain most of the figure.
A lookup server now fetches just the paths that it lacks, and takes a long excerpt a part at a time (0fb7127). In the same drill the replicas then answered no question. They still send earlier values, for 61% of sleepers.

We had meant to have idle replicas take the sleepers that lookup servers refuse. At 20 ms or more each, 27 cores would add 8% to the rate that we want, and delay the values that most sleepers wait for. We did not build it.

## Around the proof

In a small drill, queueing for turns was a tenth of a new lookup server, more than reading its tiles. Each of a sleeper's questions had a task and a turn of its own, since a replica's waits for peers must overlap. A lookup server has none, so it
now answers up to 16 in one. A contact's old ladder needs VRF keys and no proofs, which halves that work. With these two (5fe90d5), a drill of 30,000 sleepers went from 1.82 to 1.45 ms each, in one run of each on a very busy machine.

## Results

Medians of three runs side by side with 9e9f646, on a shared machine at a load average of about 45. The old log had 512 shards of full size and the new one all 4,096.

| One phone's earlier paths, µs | Before | After | Not cached, before | After |
| --- | ---: | ---: | ---: | ---: |
| Closing | 520 | 247 | 919 | 456 |
| The copy, and monitoring it | 254 | 142 | | |
| A contact, a day later | 725 | 160 | 1,484 | 331 |
| The tombstone | 751 | 414 | 1,531 | 940 |

So the past takes half as long. But by our estimate it was only 1.7 ms of a sleeper's 8. The rest is tokens, TLS, copying, the present and the replicas' part.

[The first run on 128 cores](on-128-cores.md) showed us only the move. At 60% moved, reading the past was 3.8% of an old lookup server and 2.9% of a new one. That profile showed two more costs, which we cut and have not measured again:
40 ms of each epoch to record its tiles, before its head could be shown, and VRF proofs that a recap never sends. The wave's cold reads are the open question, since an old server then has about 2 GB of cache for a table of 4.5.
