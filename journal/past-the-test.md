# Past the test

This is arithmetic on measured costs. Nothing here was run at these sizes.

| Cost | Measured |
| --- | --- |
| A version on disk beyond its value, at 5 versions a label, with 0.1.0 | 487 bytes |
| The same at 3,550 versions a label (30 labels, one partition) | 423 bytes |
| Applying a write, in every cell | 16 to 33 µs |
| Ordering a write, on the leader | 10 to 14 µs in bulk, for at most about 85,000 a second |
| Moving a label: VRF proofs in both logs | about 0.5 ms |
| A sleeper, on the old log's replicas | 36 ms in memory, about 100 ms at full size |

## Two billion accounts

That is 50 times the test: 10 billion versions, 10 million lookups and 150,000 updates a second.

| | |
| --- | --- |
| One copy, with values of 140 bytes | 6.3 TB |
| A cell, on machines with 512 GiB | 13 machines |
| Lookups, at 0.4 ms each with the network | 4,000 busy cores, or about 8 such cells of 64-core machines |
| The move, at the sequencers' 85,000 writes a second | 6.5 hours with no other writes |

What breaks, in order:

1. **The leader.** 150,000 updates a second is more than it can order, before any move. Every value
   passes through one Raft group. Only the label's hash and the leaves need ordering, so values
   could go straight to the replicas, with a vote that they are held.
2. **Merging.** A merge rewrites a whole partition. With the most partition bits, 12, one is 1.5 GB.
   The bytes written for each write grow with the partition over its share of memory, so the store
   would need a middle level.
3. **Heads.** Each carries every partition's state to every replica: 300 kB a second at 12 bits.
   Rebuilding the top of a past entry reads all 4,096 roots, 16 times what already bounds
   [the wave](wave.md).

## The literal 142 billion versions

That is 3,000 updates a second for 18 months, or 3,550 versions for each of 40 million accounts.
At 563 bytes with the value, one copy is **80 TB**, and three voting cells are 240 TB.

It could not be held in memory, and would not need to be: a lookup reads one record and about 24
keys' paths. But those paths are then random reads of flash, some hundred a lookup, and a proof for
such a label is about 40 kB at today's depth and more at depth 37.

Merging breaks first. A partition would be 19 GB even at 12 bits, and the store holds one in memory
to build it. Then the sleepers: nine months would be 1,775 missed versions, and the draft has an
owner check each. At 20 kB a version that is 35 MB a phone. No layout fixes that. It needs a proof
that covers a run of versions, which is a change to the protocol.
