# Trails that check themselves

## The problem

A replica holds a share of the leaves, so it gathered every path of a proof from its cell. In the grown log a lookup reads about 16 keys at up to ten entries,
and [an eighth of that log](an-eighth-of-the-grown-log.md) answered a tenth of its load. With the top of the whole tree in memory, what is left of each path is about nine siblings: its *trail*.
This entry is about caching those. The danger is plain. The signed root covers the top, but nothing covers a cache below it, and a wrong hash would make a phone accuse an honest log.

## When is a cached trail right?

| Option | Verdict |
| --- | --- |
| By bookkeeping: a trail is as of an entry, every later epoch is applied to it, and a server that misses an epoch empties its cache. A fetch that races an epoch replays that or is thrown away. Each is also hashed once before use. | The study's plan. Not built. Its safety rests on four rules in three tasks, and each rebuild of the top starts the server cold. |
| Hash every trail up to the top at every read | Not built. Three states of 16 keys are 430 hashes, or about 35 µs a lookup, which is three times what the read costs now. |
| **Mark each state with the node that it was hashed up to, and use it only where the top has that node** | Kept. A read compares eight bytes for each key and entry. |

The last removes the race, and does not handle it. The feed, the fetches ahead, the pruning and the lists for warming are all only guesses at what will be needed.

## The argument

Let *N* be the top's node on a key's path, at its lowest level and at the entry asked for. The top was compared with the log's root at that entry, so *N* is the tree's. A path that ends within the top never comes to the cache.

1. `Reader.readTrails` completes a path in only two ways. `useSearches` hashes a fetched path and compares all 32 bytes with *N*. `cursor.reach` does the same for a cached state, unless that state's mark is 63 bits of *N*.
2. Only `reach` writes a mark, and only just after that comparison. Every other writer makes states with a zero mark, which no node has: `cursor.append` for a fetch or a pruning, and `makePatch` for the feed. A state's content depends on its own bytes and on the states before it.
   A patch adds to the end, packing copies whole records, and everything else writes the whole record again. All of this is under the shard's lock. So a mark is always 63 bits of a hash that its state leads to.
3. A path that hashes to *N* is the tree's path, unless SHA-256 has a collision. Leaves and parents have different tags and a missing child is zeros, so the path's length and its end are fixed too.
   One exception is a path that stops at an empty node under another empty node, but a parent of two zeros hashes to a value that no tree has.
4. The sides of the siblings come from the key. A trail is named by the key's first 64 bits and no longer path is kept, so every key that finds a trail steers it the same way. The leaf at its end is stored whole, and the prover compares that with the key.
5. A mark made under a top of another depth is the hash of a parent at that depth. The same value cannot be at two depths of one path, so the mark fails, and the state is hashed afresh. Trails therefore outlive a deepening of the top.

What is left is a stale state whose node agrees with the new one in 63 bits. That is one chance in 9 × 10^18 for each change of a cached subtree. Each try costs an attacker one update, whose key comes from the VRF.
A bit that flips in memory after the mark was made is not caught, as it is not in the top or in the cache of proofs.

Erasure destroys values and openings, and leaves commitments. A trail has only keys and commitments, and the label's record is still read from the store at each lookup. So no erasure needs to reach the cache.
A lookup server that caches records will need that.

## The cache

Trails are in shards of 128 to 256 kB, by the first bits of their keys. A shard is one mutex and two arrays with no pointers: slots in order of key, and records. The trails under one subtree are therefore neighbours, which the feed needs.

| Choice | Why |
| --- | --- |
| A sorted array, searched from a guess | The prototype's open addressing needs a fixed size, and moves slots on a deletion. Keys are random, so the guess is a few slots off, and an insertion moves about 2 kB. |
| Records are appended, and a full shard is packed | The prototype's free lists never give memory back from one size to another. A ring whose tail evicts would be a clock for free, but each patch would move a cold trail to its head. |
| A clock of two bits, turned only while packing | A read writes one byte under a lock that it holds anyway. |
| A trail that cannot be patched stays, marked outdated | Its old states are still right, and an existing rung is mostly read at old entries. A miss fetches only the entries that failed. |
| A trail gets at most 64 patches between two reads | In a small log that is wholly cached, one leaf patches dozens of trails. Sixty-four patches cost about what a fetch does. |
| A miss also fetches the entry after the search's start, if that may become distinguished | Otherwise every old rung on every server would miss in the same second, about once a week. |
| Monitoring and owners read the cache, and add nothing to it | They ask about each key once. |

| 500,000 trails in 480 MB, on a shared machine, two runs | Measured | Floor |
| --- | ---: | ---: |
| Reading 16 trails at three entries each, one core | 10.6, 10.8 µs | about 3 µs: 250 lines of memory, ten at a time, and three waits in a row |
| The same on four cores, for each read | 2.6, 3.0 µs | a quarter of one core's |
| A patch, with its share of pruning and packing | 520 ns | about 150 ns: one wait for memory and 56 bytes |
| Memory for a trail of 620 bytes | 955 bytes | 636 |

```sh
go test ./internal/serve/trail -run xxx -bench . -trails 500000 -cpu 1,4
```

In the drill's profile the cache is 8 µs of a lookup's 193, so we stopped there. Patches do not overlap their waits across subtrees, which would be the next step if a move at full pace showed them.

## Fetching ahead

Two kinds of trail are fetched before anybody waits for them: those that the feed could not patch, and the new rungs of an updated label. The second needs no table of labels.
A label's next version is always on its ladder, so if the new leaf's own key is cached, the label is in demand. A trail is fetched ahead once for each time that it has been read since, which bounds the waste.
In the simulation, twenty labels then need no keeper through twenty updates and several distinguished entries.

A label that a move brings to the new log is not fetched ahead there, since that log's replica knows nothing of its demand. Its first lookup is a miss.

## What else the profile showed

A search asked the label's record about each rung three times, and each question parsed the record from its start. An index that is built as the record is read takes a ladder of 3,000 versions from 13.6, 15.3 and 16.0 µs to 2.8, 2.5 and 2.7.

**The target of a quarter of a4ed8516's time is missed, at 0.70.** These runs of [the same drill](the-top-of-the-whole-tree.md#the-drill-the-target-is-missed) are twice as long, so that 94% of the last lookups need no peer.
They were alternate, with 89b984a7 starting cold, at 3,000 lookups a second for 100 s. Everything shared four cores of an overloaded machine. None had a violation.

| | a4ed8516 | With trails | Ratio of medians |
| --- | --- | --- | --- |
| All servers' µs for a lookup | 527, 532, 544 | 372, 355, 380 | 0.70 |
| The five replicas' µs, in the last ten seconds | 464, 475, 471 | 282, 261, 270 | 0.57 |
| Median wait, ms | 34, 14, 83 | 5.1, 3.8, 2.5 | |
| Missed, of 300,000 | 110, 120, 12,277 | 0, 26, 0 | |

Two earlier single runs, at different rates and hours, had suggested about a third. They were not comparable. One of them, at 4,000 a second, gave this profile of a warm lookup's 193 µs.
It is flat, and at so low a rate much of it is the cost of waking for one packet.

| Part | µs |
| --- | ---: |
| Connections, TLS, system calls and the runtime | about 75 |
| The prover, and the label's record with absent labels' VRF proofs | 50 |
| The scrub, which does not grow with the load | 20 |
| The top | 12 |
| The trails | 8 |
| Misses, on both sides | about 15 |
| Routing and admission | about 13 |

## Tests

`TestTrailSeeds` and `TestTrailReshardSeeds` gather every path that came from the cache, and compare the two. The planted bug `stale-trail` accepts any mark, and the first seed catches it.
`TestTheSimulationReachesEveryStateOfATrail` requires hits, misses, patches, outdated trails, evictions, fetches ahead and a deepened top, so that the comparison is not empty.
The package's own test spoils the feed and the fetches, drops epochs, and changes the depth and the budget at random.

Our first seeds were weaker than we thought. We took an update to hold 255 values, where it holds 8, so their tops were seldom deeper than the partitions. A test of another thing showed that, and the logs now have up to 700 leaves.

Fresh seeds 78431000 to 78431149 and 78432000 to 78432149 of both passed, the second block with the larger logs. So did 78433000 to 78433059 of `TestSeeds` and the seeds of trails, resharding, erasure, edges and recovery.

## On an idle machine

We then ran this alternately on an idle AMD EPYC of 32 cores, each commit with its own generator. Each run begins with a cold cache.

    keyferry-fleet drill stages --grown --scale 0.001 --heads 2000000 --lookup-servers 0 --cells 1 --replicas 5 --cores 2 \
        --lookups 15000 --stages 3000:50s --monitor-turn 20s --seed 78640213

| | a4ed8516 | 6f2606ff |
| --- | --- | --- |
| Servers' cores | 5.94, 5.72, 5.24 | 3.78, 3.76, 3.63 |
| Lookups' p99, ms | 1,008, 23, 18 | 8.7, 8.6, 8.2 |
| Lookups missed | 24,922, 0, 0 | 0, 0, 0 |
| Searches with no call to another server | 48% | 94% |
| Bytes for a lookup | 12,600 | 7,400 |
| The edge's µs for a lookup | 104, 114, 97 | 140, 136, 133 |

The ratio is 0.66, for a target of 0.25. **The edge pays for part of that:** it costs 30% more here, which we put down to restoring deeper tops.
This log is small, so half of a4ed8516's searches already made no call. We expect more from a large cell, where all of them do, but have not run one.
