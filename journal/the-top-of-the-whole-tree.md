# The top of the whole tree

## The problem

A replica gathered every level below its partitions' roots from its peers, for every lookup. [A cache of trails](trails-that-check-themselves.md) can spare that
only if something keeps the upper levels, which change with every epoch, and ties them to the signed head. That is the *top*: up to 22 levels, at each entry that searches read.

## The decisions

| Question | Options | Choice |
| --- | --- | --- |
| How do readers share it with its writer? | One array of the latest values, with layers whose memory is used again, as in the prototype; or views that never change | Views. A wrong root just discards one, no reader takes a lock, and the last three heads cost little more than one. The writer looks through the layers for siblings, and an epoch of 3,000 leaves still takes 8.7 ms at 20 levels. |
| Where are a young log's lone leaves? | A map by node; or a sorted list in each layer | The list. A node changed when it gained its one leaf, so the layer that has the node has the leaf. |
| Where does a keeper find an epoch's keys? | A ring of recent epochs; the journal; or its tree | The tree, which has every entry. Restarts, gained partitions and retracted epochs then need no code. A shard that was swept since the entry is read whole, which we have not timed. |
| When is the feed asked for? | Once the epoch is applied, or once its head is confirmed | After the head, so nothing unsigned is ever read. The price is a wait of one call and one hashing for lookups that need the newest head. Asking earlier was not built, and may matter in a move at full pace. |
| Which partitions? | All, or those whose root in the head differs | The latter. An idle log makes no call. |
| How deep? | We began with 256 leaves in a subtree, to stay above a keeper's pages | 16, within a quarter of the cache, since each new leaf patches every trail of its subtree. That made a slow build rehash whole partitions for each recent entry, which a drill of a power cut found. `earlierLevel` now rehashes only subtrees with later leaves. |
| Who judges a keeper? | The table that paths use, or its own | Its own. Otherwise a peer of 0.6.1 would count as failed for lookups too. |
| Whose memory? | A new setting, or half of the store's budget | Half of the budget, where a log has no lookup servers and the cell has several replicas. The store then sweeps about twice as often for the same writes, by its own rule. That was not measured at full size. |

We first let the task yield the processor every 100 µs. Under a full run queue it then never finished, so it now has a sure share of the time.

## Why it gives no wrong answer

1. A view is published only if its root is the prefix root of that entry in the replica's own log tree, which a verified head covers. In a build that holds for each entry.
2. Every node above the subtrees is hashed here from its children. So a right root fixes every hash in the view, short of a collision.
3. The root does not cover the flag that says whether a subtree has one leaf. A subtree that is said to have one must come with a leaf that hashes to its value, and whose key lies in it.
   One that is wrongly said to have several either changes the root, or sends its searches on to a keeper, whose path must hash to the same value.
4. The feed's lower hashes are only hints for the trails, which check themselves.
5. The task starts from heads that the replica already has, and the follower never waits for it. It changes nothing that is stored, voted on or signed.

## Reading it

One search for an edge reads 20 keys, ten of them in each of ten entries, below the edge's 12 levels. The top has 20 levels and 483 MB. These are alternate runs on one core of a busy machine.

| Layout | µs |
| --- | --- |
| Level by level, touching a hash for each query and level, as in the prototype | 75, 83, 78, 82 |
| Touching only the hashes that the layer has | 66, 73 |
| The same on huge pages | 67, 67, 60, 62 |
| **Blocks of four levels; all words are touched, and then all hashes** | 44, 48, 43 |

We guessed that huge pages would be most of it, and they were not. The search reads about 600 lines of memory, so the floor is about 6 µs with ten reads at a time. Touching takes 19 µs, and most of the rest is copying siblings into each path.

```sh
go test ./internal/serve/top -run xxx -bench . -depth 20
```

## Routing, and edges' tops

Edges already preferred one holder for a run of labels, but a dead holder's labels all went to the next one. The second choice now varies by label. Replicas passed every lookup
to their own cell, so every cell would have cached every label. They now use the edges' order, in logs of up to eight cells, which bounds their connections.
A replica gave edges only nine levels, since each two nodes cost a path. It now reads them from the top, and an answer in the drill fell from 12.4 kB to 6.5.

## The drill: the target is missed

The target is a quarter of a4ed8516's time for a lookup. These are alternate runs on copies of one cluster, with cd0c6c25 starting cold. The generator and all 20 nodes shared four cores of an overloaded machine.

```sh
keyferry-fleet drill stages --grown --scale 0.001 --heads 2000000 --lookup-servers 0 --cells 1 --replicas 5 --cores 1 \
    --lookups 3500 --stages 3000:50s --monitor-turn 20s --seed 8812
```

| | a4ed8516 | With the top and trails | Ratio of medians |
| --- | --- | --- | --- |
| All servers' µs for a lookup | 480, 483, 509 | 342, 333, 346 | 0.71 |
| The five replicas' µs, in the last ten seconds | 400, 416, 449 | 281, 266, 285 | 0.68 |
| Median wait, ms | 79, 88, 48 | 9.9, 9.7, 4.5 | |
| Missed, of 175,000 | 2,124, 7,729, 11,718 | 266, 74, 22 | |

No run had a violation. Heads stalled for some seconds late in the first run with trails, for a cause that we did not find. Its top kept up with them.

At 700 lookups a second for each replica, almost every lookup has a packet and a wake-up of its own. Of 240 µs in a profile, transport and scheduling took about 70, the scrub 28, and the search 76.
Paths were 34 of those 76, and serving peers' misses another 18. So even free paths would leave about half of the old cost at this rate. The comparison that the target means needs an idle machine and ten times the rate, and we did not get one.

## A roll

Twelve replicas of a4ed8516, in cells of two, were replaced one at a time during a move, under 400 lookups a second. Nothing was missed, and there was no violation.
The first gathered until each partition had an upgraded keeper in some cell. It then built its top once, and kept it through the other restarts.

## What a move pays

In one run of each, 80,000 labels moved between cells of four replicas with 256 MiB, under 400 lookups a second. The move took 46.7 s against a4ed8516's 47.3, and the servers 61.8 s of processor against 61.5.
That is 1,700 labels a second, so it says little of the full pace.
