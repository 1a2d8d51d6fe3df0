# Warming a cold cache

## The problem

A replica's [trails](trails-that-check-themselves.md) are in memory, so each start is cold. In the grown log a cold lookup fetches about 16 trails, and costs what a gathered one did.
A tier that is sized for warm caches cannot carry that. One cold server should leave its share to others for a moment, and a wholly cold tier must climb out under its full load.

## Where the list of hot trails comes from

| Source | Verdict |
| --- | --- |
| The load generator's ranking | No real server has one. |
| The trails themselves, saved to disk | Not built. It writes the whole cache again and again. They would check themselves, so it would be safe. |
| A list of labels | Not built. It would put labels in a new file and a new call, and each would cost a read of its record. |
| **A list of the first 8 bytes of each key, and the entries at which it is read** | Kept. A path is steered by those bytes alone, so a keeper needs no more. It takes about 15 bytes a trail, for up to 262,144. |
| **The same list, from another holder of the server's labels** | Kept, for a server that has no list. That peer has been answering for it. But most of the peer's list is its own share, so the server's own comes first. |
| Every label that the server holds, if all would fit | Not built. It would spare a small log its first misses, and do nothing for a large one. |

A list has only trails that were read again after their fetch. It names no label, but whoever has the disk has the VRF key too, and can test whether a label that they guess was in demand. The manual says so.

A server is unready until its list is fetched, for at most 20 s. It waits only while another holder of its labels is *warm*. Our first draft asked whether another was *ready*.
After a power cut each would then have waited for the others, or the first to stop waiting would have had the whole load. We saw that before it ran.

## Hits while misses wait

The bounds on proofs that wait for a peer were for each peer, at a quarter of the memory for requests. With four slow peers the misses could take it all, so they now have that bound in all.
And a lookup that failed for one keeper threw away what the others had sent. The most popular labels have the longest ladders and need every keeper, so they would have been the last to be cached. It now keeps those.

## A power cut of the whole tier

We killed all nine replicas of three cells at once, and started them a second later, under 2,500 lookups a second. The drill has no such fault, so a script did that.

```sh
keyferry-fleet drill stages --grown --scale 0.001 --heads 2000000 --lookup-servers 0 --cells 3 --replicas 3 --cores 1 \
    --lookups 2500 --stages 3000:85s --monitor-turn 20s --seed 8812 --dir run
```

The servers and the generator shared four cores, on a machine whose load varied threefold between runs. **Each row is one run,** and the second and third show how far like runs differ. None had a violation.

| Code | Lookups missed | Back to the full rate | Median wait 20 s after the cut |
| --- | ---: | --- | ---: |
| The cache as it first landed | 126,051 in all, and still failing | Not in the 45 s that were left. It answered 4 to 13 a second. | |
| The top's work has a sure share of the time | 62,469; 13,843 | About 40 s; 15 s | 1,008 ms; 2.6 ms |
| **And only changed subtrees are hashed again** | 8,075 | Within 10 s | 1.8 ms |
| The same, with the workers in place of the gate | 7,500 | Within 10 s | 2.9 ms |
| Release 0.6.1, which has no cache to warm | 5,100 | Within 10 s | 18 ms |

**We had expected the misses to be the trouble, and they were not.** The first run collapsed because no replica ever built its top, so every lookup gathered, which left no time for the build.

- The build yielded the processor thousands of times, each to a full queue. It now pays for its time as an epoch does.
- A profile of the third run had 15.7 of 29.5 s in the keepers' `subtrees` calls. This log's top is below the keepers' pages, which have values only at kept entries. A slow build outlasted its latest entries,
  and for each of those a keeper hashed all its leaves, for each asker. That made the build slower still. At 100 million leaves it would never have ended.
  A keeper now starts from the next kept entry, and hashes only the subtrees that have gained a leaf since. Those calls then took 0.95 s.
- We nearly bounded the gathering during a build instead. A dump of one replica's tasks had six proofs waiting, so no such bound would have been reached.

All nine were warm 5 to 7 s after their start, with 4,000 to 10,000 trails each. One replica that was restarted alone had its top after 1.4 s and 18,923 trails 1.2 s later, and no lookup was missed.

So a power cut costs this small tier about one second more of its load than it did. **Nothing here says what it costs at full size,** where the keepers' pages are cold too and the list is 30 times as long.

## A roll

Six replicas of a4ed8516 were replaced one at a time under 1,000 lookups a second, and one then went back with its list still in its folder. No lookup was missed. Four of them warmed from an upgraded peer's list, in 0.2 s or less.
