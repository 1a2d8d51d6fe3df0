# A voter of one core

## The problem

On 128 cores the new log has nine replicas of one core and 4 GB, and they must take 34,000 labels a second. In [the run on 234 cores](the-whole-story.md) six of two cores
were saturated at about 20,000. Their profiles late in the move add up to 80 s in 10, or 400 µs a label with the updates beside it:

| | Seconds | Done by |
| --- | ---: | --- |
| Applying epochs | 21 | Every cell |
| Merging, of which label records are 10 | 16 | Every cell |
| The copies' VRF proofs | 13 | One |
| Reading a label three times: to precompute, to write, and to see it saved | 7.5 | One |
| The paths that prove the copies | 4.5 | One |
| The updates' VRF proofs | 3.7 | One |

No proof was made twice. Most of the rest was waiting for memory, which on those machines takes about a microsecond.

## What we changed

`BenchmarkArrival` takes eight full-size partitions of the new log through a move, with one cell's share of the reads. These are µs of processor time for a label, from two
runs side by side on a shared machine with a load of 50 to 80. They include about 1 µs of making the labels up.

| | First third | Last third | Bytes written in the last third |
| --- | --- | --- | ---: |
| Before (f9884e3) | 17.5, 19.5 | 35.7, 36.8 | 3,661 |
| With the four steps below (6200116) | 12.8, 14.7 | 28.6, 27.9 | 3,895 |
| And a lean tree (100c657) | 12.0, 13.9 | 24.8, 24.9 | 2,684 |

- **Keys go down the tree side by side** before they are inserted, so their waits for memory overlap. The pass that asked the disk for pages had taken one key at a time, and verified every record on the way.
- **Each file has a Bloom filter of its labels.** A copy is in none of a partition's files, and had searched them all nine times over the three cells.
- **A new base copies a record of one version unread**, with its checksum. It had parsed and verified each twice.
- **A bucket is hashed in one pass**, and a change keeps its first three pieces beside it and not in a map.

**A lean tree** was the only step that avoids work. Every node kept its hash at each entry of the frontier, which only lookups read, and lookup servers have taken those. Any stored hash is a cache, so the format is the same.

| Keeps the frontier | Bytes written in the last third | µs for a key's paths through seven entries |
| --- | ---: | ---: |
| Every node | 3,895 | 4.6 |
| Nodes of over 48 leaves | 2,977 | 9.7 |
| **Of over 256** | 2,683 | 12.4 |
| None | 2,528 | 21.7 |

Replicas still answer when a label's lookup servers are down, so we kept the large nodes' hashes. A log with no lookup servers keeps all.

Outside the store, an update had filled eight vector lanes with its one or two proofs. Updates already wait for a shared call to the leader, so they are now proved there, together (ff3acc0).

## Heads first

On one core an epoch shared the processor equally with a batch of proofs and a merge. Now both wait for it. We found two more delays by reading, and measured neither: no machine was quiet enough for a p99.

- A server that is slightly behind gets a head and the next epoch in one answer, and it showed the head only after applying that epoch. So its oldest heads grew older by a whole epoch's work (9ae338f).
- Peers proved copies outside the scheduler, and a call that took 300 ms was made again in another cell. That is how owners' reads [once stopped the heads](voters-at-full-size.md) (1736442).

Lookup servers already apply an epoch while the voters do, and pull it straight from the sequencers.

## At full size

[The first run on 128 cores](on-128-cores.md) had twelve new replicas of one core, and moved 28,000 to 32,000 labels a second at 60%. The lookup servers were holding it back. Three of those replicas' processes took 0.53 to 0.62 core,
which is about 230 µs a label against 400, and their machines 0.8 to 1.0. Those ten seconds had few merges, and the earlier profile was from later in its move, so that flatters us.
The VRF is now the largest part, at 29%. Heads were 1.7 s old at p99, and updates took 2.3 to 3.0 s. Their p99 is set by devices that lose a race and write twice, so it needs every head within half a second.

An old replica took 900 major page faults a second, and each stops its only core. We had asked the disk only for small subtrees, taking the large nodes and the index of labels to be too busy to be evicted.
But Linux [does not see](page-cache.md#why) which mapped pages are busy, and on 4 GB the tree alone is larger than the cache. So an epoch now asks for every page first. We took that cause from arithmetic, and did not isolate it.
With a partition's whole file evicted, a write in `BenchmarkColdApply` went from 272 and 177 µs to 83 and 74. With it cached and no change in memory yet, it went from 17 and 18 to 21 and 23.

## What we did not do

| Option | Why not |
| --- | --- |
| Put off rewriting bases until the move ends | By arithmetic it saves about 7 µs a write. But the tree's pages would be 5 GB in place of 2, on a machine that caches 2, and the old log's profile shows 25 µs for a write whose pages are cold. We could not limit the page cache to try it. |
| Deltas that hold the whole tree but only new labels | About 5% of a replica by estimate, for twice the disk until a later rewrite. |
| Evaluate the VRF on the sequencers' idle cores | Movers belong to the old log and may not hold the new one's key, and no sequencer's bundle has it. Running more replicas on those machines uses the same cores with no new code. |
| Ask the old log about many updates at once | 4% of a replica by estimate, but every sign-up would wait for the slowest holder in its batch, and sign-ups set the updates' p99. |
| Huge pages for the tree's memory | Tried: applying took 17.9 and 17.9 s without, and 18.1 and 18.6 with. |

## A wrong guess

We took labels to reach the new log in order of rank, and built the first benchmark and a shortcut on that: a label above a file's last needs no search. But each log has its own placement key, so they
arrive in no order at all. The filters replaced the shortcut before it was committed.
