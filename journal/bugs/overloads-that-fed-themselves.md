# Overloads that fed themselves

N20 and N21, class 2. Each was seen once at full size, and `on-128-cores.md` has the runs. After a seal, an overloaded new log had not recovered in three minutes and sleepers got almost nothing. In another wave the same range of old replicas
was jammed in every cell, and updates timed out.

We could not repeat either whole, even in the scale model. We found three mechanisms in the code that fit what was seen, showed each in simulated time, and removed it.

| Mechanism | Before | Now | Test |
| --- | --- | --- | --- |
| Monitoring queues as if it had come 2 s later, and is refused after 1.5 s. So while syncs or updates queued without a break, it never got a turn. | 0 of 150 answered beside a flood | Once it has waited a second it gets one turn in four | `TestMonitoringGetsAShareBesideAFloodOfOtherBulkWork` |
| An edge server that had used up its budget of retries still repeated each refused lookup after half a second. | 1.36 requests a lookup at twice the log's capacity. The full-size run had 1.2. | Under 1.15, with as many answered. Such a lookup is refused to the app. | `TestAnEdgeServerAddsLittleToAnOverload` |
| A replica kept a sleeper's call for values for 5 s, where the caller waited 2 s and then 4 s in another cell. A full queue therefore served only callers that had gone, and each came twice. Updates stood in the same line. | Kept past the caller's limit, ahead of updates | It queues as monitoring does: behind updates, and refused after 1.5 s. Other work for peers is refused after 2.5 s, under its callers' 3. | `TestAJammedReplicaServesUpdatesFirstAndNoCallerThatHasGone`, `TestAFloodOfPeersWorkIsAnsweredInPartAndInTime` |

The call for values has a new last field that says whether it is for monitoring. A server of 0.4.0 neither sends nor reads it, and such calls then queue as a peer's.

## What did not repeat

We ran `keyferry-fleet drill wave` on real processes with 20,000 accounts, 8,000 sleepers, 1,500 of them at a time, 20 updates a second and one core a node. From the seal on, the second replica of every old cell was stopped for 195 ms in each 200.
Each build had one run, on a machine that was busy with other work. All sleepers closed, in 12.1 s before the change and 13.2 s after, with no violation. So that was too small to fill a queue.

## The scale model

We then ran `make model MODEL=deploy/fleet/128.toml` twice, with 62,500 sleepers and 6,250 lookups a second. In each wave the second replica of every old cell was stopped for 195 ms in each 200, for a time. The model had 10 cores of a machine that was
busy with other work, so we gave the sleepers' process the usual priority, and the generator was itself often late. Trust these runs for whether an overload ends, and for no wait.

| | 94e73df, seed 2 | 0fdba10, seed 3 |
| --- | --- | --- |
| Heads in the past | 47.3 million | 20 million, for want of disk |
| One range slowed | For 60 s, from 85 s into the wave | For the wave's first 120 s |
| Sleepers that closed a second, while slowed and afterwards | 150 to 290, then mostly 200 to 280 | 8 to 76, then over 400 within 30 s |
| All had closed, with none failed | 293 s | 249 s |
| Updates missed in the wave | 0 of 28,178 | 0 of 24,054 |
| Lookups missed in the wave | 1.8% | 2.8% |
| Searches of the new log for each lookup | 1.10 | 1.10 |
| Lookups missed after the wave | 0 of 34,751, in 5 s | 1,045 of 249,132, in 40 s |
| Violations | 0 | 0 |

So neither overload repeated. Every sleeper finished, updates went on, and lookups were as before once the wave had passed. The first run was also overloaded before its seal, when it missed up to a sixth of its lookups, and missed none from 10 s after it.
While one range is slow, the sleepers that wait for it hold the generator's places, so the others' pace says little about the servers.

The second run's misses after the wave fell in three single seconds, with none between. Those were refusals for want of memory, of which the model has a thirty-second too, so a stall of a few tenths of a second is enough. Later runs found two likely causes.
A third run ended in its move, when the disk got short. We did not run 0.4.0 through the model, so these runs do not show that the three changes were what the full size needed. Nothing has been run at full size.

## The model again, on bcf5a9de

That is after the gate's order changed. The seed was 8000001, with all 47.3 million heads and no range slowed. It took 27 GB of disk, and 20 of the 32 cores were open to it, but the machine's load was between 190 and 520.
The sleepers' process had the usual priority again. We read each lookup server's metrics once a second.

For the first 80 s the generator was starved of processors, and we then raised its priority. We first took that time for an overload of the servers. But the new log's used about half of their share, and answered within 10 ms.

| Seconds | | Lookups | Operations missed |
| --- | --- | ---: | ---: |
| 0 to 80 | Starved; the seal at 40, the wave from 45 | 499,938 | 267,351 |
| 80 to 100 | The last of these misses was at 91 | 124,855 | 7,139 |
| 100 to 498 | The rest of the wave | 2,489,347 | 8,621 |
| 498 to 504 | After it | 35,754 | 0 |

The new log was sent 1.06 searches for each lookup in the wave, 374 updates were missed in the whole run, and the independent check found nothing in 1.1 million records.

**But the drill failed.** The wave took 453 s, and the model's patience is 240. After that one refusal strands a sleeper, and 35 of 62,500 met one. The rest closed.

**Why it was slow.** The old log's lookup servers had about 1,200 MiB alive of their 1,270, so they stood at [the heap's ceiling](the-heaps-limit-passed-the-nodes-memory.md), and collected 2.4 times a second on their quarter of a core.
A heap profile showed about 90 MiB that is bounded but in no budget: the end of the log tree, tops, and shared answers. Those come out of the collector's room, which is 768 MiB at full size. The model divides that room by 32, but not them.
So it is the model's fault at this size, and it was [a bug on small servers](a-small-lookup-server-outgrew-its-memory.md). With 64 MiB more, they collected 0.6 times a second at the same rate of garbage.

**The missed lookups** of the rest of the wave came in bursts of a second or two, about 6 s apart, as in the earlier run. From 122 s on, every refusal was by one of the new log's lookup servers, for want of memory for the token's requests.

- Those used all of their quarter of a core, with or without the wave: 0.246 on average.
- Each collected every 6.4 s. In the next run, which traced that, a collection took 80 to 115 ms of processor, which is a third to a half of a second's share.
- 81% of the refusals came in the second in which that server's collection ended, or the one before. Those are 31% of the seconds.
- A token's memory there holds about 250 searches, or a sixth of a second's. The machine did not stall: a timer beside them was never 50 ms late.

So a server with nothing to spare falls behind while it collects, refuses the excess, and is well a second later. That is a cluster that is too small, and it feeds nothing. A real server has 32 times the processors for a collection whose work does not grow as much, so we expect less of it there. We did not measure that.

A second run, at the usual priority and a load of 120 to 260, starved its generator throughout, and we stopped it.

### With 64 MiB more for each lookup server

This ran 8c515d41 with seed 8000003, at the usual priority and a load of 95 to 195, and went on for 40 s after the wave. The further memory was only in our copy, so `make model` still lacks it. The generator was over 250 ms late in 163 of the 294 seconds, so trust no wait and no share of misses.

| | 8c515d41 |
| --- | --- |
| All 62,500 sleepers had closed, with none failed | 206 s |
| Updates missed in the whole run | 5 |
| Searches of the new log for each lookup, in the wave | 1.09 |
| Lookups missed in the wave | 13% |
| In the first 30 s after it | 36 |
| In the rest of those 40 s | 2,625 |
| Violations | 0 |

So the wave ended in time, updates went on, and lookups had a p99 of 57 ms in the next ten seconds.

The misses at the end show the second cause. The generator was then 0.2 to 2.8 s late, and sent what was due all at once. The servers were below their share, and refused what did not fit a token's memory. The earlier run's generator was often late too.
Either cause gives what that run saw: refusals for want of memory, in single seconds with none between. We have no metrics of it, so we cannot say which.

We began a control on 0.4.0, and stopped it before its nodes had started, for want of time.

### What the model does not scale

This is by reading only. The model divides the collector's room by 32, but not the 16 MiB of `sharedBytes` or the tops. So its failure looks like the model's own.
But those 33 MiB also exceed the collector's room in a real lookup server below about 256 MiB, and no wave has tested one.

## The cost

In a wave, an update that waits for a turn can have one of monitoring go first in every four. A peer's work that would have waited between 2.5 and 3 s is now asked of another cell. We measured neither.
