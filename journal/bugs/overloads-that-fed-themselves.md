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

The second run's misses after the wave fell in three single seconds, with none between. Those were refusals for want of memory, of which the model has a thirty-second too, so a stall of a few tenths of a second is enough. We did not find what stalled, and have not run the model again, which needs 45 GB of disk and more cores than we had to spare.
A third run ended in its move, when the disk got short. We did not run 0.4.0 through the model, so these runs do not show that the three changes were what the full size needed. Nothing has been run at full size.

## The cost

In a wave, an update that waits for a turn can have one of monitoring go first in every four. A peer's work that would have waited between 2.5 and 3 s is now asked of another cell. We measured neither.
