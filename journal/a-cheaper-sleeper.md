# A cheaper sleeper

## The problem

After the first part of this round a sleeper cost the servers 30% more than in 0.6.1. We were to find out why, to halve 0.6.1's cost, and to bring a sleeper's bytes at full size from 121 kB to 75.
**The regression is gone, and a sleeper now costs 0.75 of what it did in 0.6.1. That misses the half.** By calculation its bytes at full size are now about 93 kB as the drill counts them, which misses too.

## How we measured

One cluster had 160,000 accounts, 4.7 million heads, and three lookup servers for each log, which mirrored all history. It was moved and sealed once. For each run its servers were started afresh, and 8,000 sleepers returned through the edge.

    keyferry-fleet drill wave --scale 0.004 --heads 4730400 --cells 1 --replicas 1 --sequencers 1 --lookup-servers 3 --unshared --dir c
    keyferry up --dir c --vouch
    keyferry-fleet drill wave --dir c --scale 0.004 --lookups 20 --monitors 0 --syncs 0 --updates 1

It had four cores of a machine with a load of up to 140, where the same work took a fifth more or less from minute to minute. So we also give a wave's samples in *units*: the time that the same run spent on its tokens' signatures, which no change here touches.
The servers were cold, since a wave comes only once. No server gathered from another.

## The regression

It came from [the waits for pages](a-disks-wait-holds-no-processor.md). The profile showed nothing of the collector's room, the connections or the repairs, and we did not time those apart.

| Cause | Of the servers' time | Mend |
| --- | ---: | --- |
| Every proof of the past worked out which pages to ask for. 0.6.1 did that only if history outgrew the cache. | 8.9% | It is done only while the process misses 160 pages a second or more. |
| Any major fault turned on the sample of uses, which then fell on each step of an index's binary search. Part of this is in the row above. | 5.1% | An index is fetched once. The sample needs evictions and many misses, and leaves tmpfs out. |
| Any major fault started a survey of all views. | 2.5% | With few faults, surveys are three seconds apart. |

Our first mend looked only for *any* miss, and gained almost nothing (24.9 units, then 23.8). With 100 GB free, this machine's kernel still drops a few pages a second.
The same sample took 6 to 8% of the lookup servers' time during the move at full size, with memory to spare. We have not run the new rule there, or repeated `BenchmarkShortage`, whose misses are far above the threshold.

## What a sleeper asks for

| Request | Here, before, kB | At full size, before | Here, now |
| --- | ---: | ---: | ---: |
| The seal, from its own head | 5.8 | 6.3 | 5.8 |
| The old log's batch: its own closing and 0.4 contacts | 47.8 | 47 | 38.0 |
| The old log's anonymous heads | 9.6 | 11.2 | 0.2 |
| The new log's batch: three questions of its own, and nine that all phones share | 14.1 | 30 | 16.6, in a log that had aged |
| The new log's anonymous heads | 1.3 | 2.6 | 2.0 |

The full size's figures are from the servers' counters, 75 s into a wave of db49770d on `256.toml`, and its batches include the daily monitoring. They add up to 97 kB.
The drill counted 117 kB for each sleeper of that wave. It counts the seal with the hashes that the edge held, which is about 8 kB more. We take the rest to be the answers before an edge has its landmarks, and the sleepers' share of the batches, but did not trace it. Here the edge lacks its landmarks for about half of the short wave.

## The changes

| Change | What it gains by itself |
| --- | --- |
| The mends above | About 15% by the profile. With the next two rows, 24.9 units became 18.8. |
| A run of 1,024 tops is filed only within 131,072 entries of the head | Joining runs fell from 23% of the time to 4%. In a quiet log the file reached back for months, and few sleepers shared a run. At full size it never reached them, so this gains nothing there. |
| Single items of the log tree are read through a mapping, and a miss reads 64 kB | `BenchmarkOldHeads` takes 54 and 59 µs in place of 80 and 87. Ten thousand proofs from a cold disk take 0.7 s in place of 1.0. |
| A landmark's top holds the log's heads on the way down to its entry, and a closing names them | 10 kB here, and about 13 at full size by calculation. The server reads no such head, which was 3% of its time. |
| An edge keeps a sealed log's anonymous heads | One request of five, and 9.4 kB here or 11 at full size. |

| Alternately, three times | 0.6.1 | Now |
| --- | --- | --- |
| `sleeper_cpu_ms` | 3.88, 3.72, 3.78 | 3.15, 2.82, 2.78 |
| The old log's lookup servers, ms | 3.04, 3.01, 3.01 | 2.18, 1.95, 1.95 |
| The new log's, with their own upkeep, ms | 1.03, 0.96, 0.95 | 1.01, 0.96, 0.89 |
| Units | 20.9, 21.6, 20.5 | 16.4, 15.3, 17.3 |
| `sleeper_bytes_mean`, kB | 85, 84, 84 | 65, 66, 67 |
| Its p99 | 248, 252, 252 | 238, 233, 240 |

## Why no phone is worse off

No check of a phone has changed, and it gets the same bytes as before.

**The linked closing** is expanded by the edge to the draft's bytes. A top's name is now the head of the subtree that the landmark ends, so the edge's check of the name covers the heads that it keeps. An edge asks for the form with one byte after its list, which 0.6.1's servers ignore.

**The anonymous heads.** An earlier entry says that an edge must not replay them, and a test required that. It is true of a live log, whose answer ages. For a sealed log, replaying gives a forked log no strategy that it lacked.
The log already sees which edge a stranger's request comes from. So it could always answer all of that edge's strangers from one branch for 30 s, which is all that a replay does. It loses the choice of answering two of them differently, and the times of their requests.
The edge keeps only an answer that verifies, and has the root at which it has itself verified the successor's record. It keeps none without a lease, so a recovery that ends the log stops the replays too. Whoever controls an edge could always replay.

## What is left, and why we stopped

At full size a sleeper cost the old log's servers about 3.5 ms, and the new log's 0.9. The profile is flat: earlier paths 24%, of which tables are 11, checksums 12% (mostly waiting for memory), tops 6%, and the token 4%.
Against [the floor of 1.4 ms](a-wave-on-servers-that-gather.md#the-floor), we expect about 3.5 in all now. These were calculated, and not built:

| Option | Gain | Why not |
| --- | --- | --- |
| Landmarks of 16 levels | 9 kB | Reading them costs about what sending the bytes does, and each edge needs four times the memory. |
| The edge names the new log's shared answers that it holds, and the server leaves them out | 8 to 12 kB | They change at every head. And an edge passes a real phone's batch to the new log on in the short form, so it would have to expand and compress each one. Without that, only the drill would gain. |
| A table for the token issuer's key | 4% | It would be our own Ed25519, on the path that authorises everything. |
| Keepers skip the levels of a table that a landmark has | 2% | Those are the levels that the processor's cache has. |
| One reading of a copy's two keys for both proofs in the new log | 0.1 ms | The proofs are separate questions, at different entries. |
