# A review of the read tier, and of the wave's changes

We tried to break [the top and the trails](trails-that-check-themselves.md), [their warming](warming-a-cold-cache.md), and the changes for [a cheaper sleeper](a-cheaper-sleeper.md) and [the wave](warming-for-the-wave.md).
**We found no way to a wrong answer.** We mended four faults of availability and resources, each with a test that failed first.

## What we mended

| Fault | Mend |
| --- | --- |
| A fault in the log tree's mapping counted as damage, where a read of the file had told damage from a passing error. So a disk that was away for a moment would have had a server discard the file. A failed `mmap` ended the store. | The file itself is then read, and that says what is wrong. A sound read costs the same. |
| Every reader that found the mapping short mapped the whole file again, and each view stayed until the file closed. A hundred first readers made a hundred. | One maps, and the others read the file meanwhile. |
| A view that was made while its file closed was never unmapped. | `Map` holds the file's lock throughout. |
| A keeper sends a partition's subtrees in one answer. With one partition bit and a top of 22 levels, that is two million subtrees at each of about ten busy entries, or 700 MB by calculation. A frame holds 256, so the top would never have been built, and keepers would have made those answers for each try. | A top goes at most 14 levels below the partitions. The default of 8 bits keeps its 22. |

## The replay of a sealed log's heads stays

The argument is that the log could itself give whatever an edge replays. We looked for what that leaves out.

| Doubt | Finding |
| --- | --- |
| The log calls itself sealed to an edge, and is not. | Phones get an older head for 30 s, and report the comparison as unmade. The log could always give them that. A request that names a later size goes to a server. |
| The log shows one edge a branch, and the edge keeps it. | Each of that edge's phones that holds another branch then gets evidence. The log no longer sees the requests, so it cannot pick one out by its timing. |
| Several edges share one address, so that the log cannot tell their strangers apart. | Only here is the argument not exact. The edge keeps only the root that it was shown under its own token, which helps a log to give each edge a branch. But the log must still answer each edge's first stranger in every 30 s without knowing the edge, and every phone must stay with one edge. [The manual](../docs/security.md#forks) already says that the request hides neither address nor timing. |
| Two branches arise by accident, behind one edge. | Phones on the kept branch agree more often than before, and those on the other get evidence more often. |

The check of the root had no test, since the only case had another size. It has one now.

## Do the wave's tests fail without their fixes?

We undid 23 rules, one at a time. The tests caught 18, one of them by the new test of the root. Four of the other five now have tests: the edge's request for linked closings,
a comparison that names a later size, the age limit on filed tops, and a closed mapping, which our first mend had left untested. **No test notices if `Store.Run` does not start `warmAtSeal`.**

## What we tried, and what held

| Trial | Result |
| --- | --- |
| Every cached path compared with a gathered one, in 185 simulated tests of reseeds, restores, damage, repairs, recoveries, erasures and reshardings | Over 45,000 paths, and no difference |
| Trails whose keys share up to 64 bits, in caches that evict | No wrong path. The test stays. |
| The race detector on six packages, and on every node of `drill failover --lookup-servers 0` | No race, no violation, and no missed operation in any of its ten faults |
| `drill wave --lookup-servers 0`, with half of the replicas on 0.6.1 and every cell mixed | No violation, and all 600 sleepers closed |
| `drill wave` through a new edge, with two of three lookup servers on 0.6.1, so that closings came in both forms | No violation, and all 2,000 sleepers closed |
| A grown log on replicas of 64 MiB under load. We cut one's log tree short, spoilt another's pages, and killed a third. | The first two rebuilt themselves in 10 and 7 s. No violation. |
| Fresh seeds 78911000 to 78911014 of disks, lookup servers, trails and their resharding, after the mends | All passed. |

One mixed drill's move never began, because its only sequencer was upgraded and its replicas were not. The changelog's upgrade steps say so.

By reading only: a keeper that calls a lone leaf a subtree of many can pass the root's check. Lookups under it are then refused, since no path leads to it. None is answered wrongly.

## What is left

- A replica's deep tops for edges are outside its budget. By calculation they take up to about 100 MB, as a lookup server's do, and only in a replica with over 600 MB.
- While some partition has no upgraded keeper, a replica tries to build its top every five seconds, and the upgraded keepers do their part each time. We did not measure that.
- The store now has less than half of its former budget in a replica that keeps trails, so it sweeps sooner. We did not measure that either.
- We ran no hung or full real disk, no shortage of page cache, and nothing large enough to show whether building a top delays a vote. The build pays for its time in the epochs' class.
