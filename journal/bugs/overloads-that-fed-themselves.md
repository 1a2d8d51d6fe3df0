# Overloads that fed themselves

N20 and N21, class 2. Each was seen once at full size, and `on-128-cores.md` has the runs. After a seal, an overloaded new log had not recovered in three minutes and sleepers got almost nothing. In another wave the same range of old replicas
was jammed in every cell, and updates timed out.

We could not repeat either whole. We found three mechanisms in the code that fit what was seen, showed each in simulated time, and removed it.

| Mechanism | Before | Now | Test |
| --- | --- | --- | --- |
| Monitoring queues as if it had come 2 s later, and is refused after 1.5 s. So while syncs or updates queued without a break, it never got a turn. | 0 of 150 answered beside a flood | Once it has waited a second it gets one turn in four | `TestMonitoringGetsAShareBesideAFloodOfOtherBulkWork` |
| An edge server that had used up its budget of retries still repeated each refused lookup after half a second. | 1.36 requests a lookup at twice the log's capacity. The full-size run had 1.2. | Under 1.15, with as many answered. Such a lookup is refused to the app. | `TestAnEdgeServerAddsLittleToAnOverload` |
| A replica kept a sleeper's call for values for 5 s, where the caller waited 2 s and then 4 s in another cell. A full queue therefore served only callers that had gone, and each came twice. Updates stood in the same line. | Kept past the caller's limit, ahead of updates | It queues as monitoring does: behind updates, and refused after 1.5 s. Other work for peers is refused after 2.5 s, under its callers' 3. | `TestAJammedReplicaServesUpdatesFirstAndNoCallerThatHasGone`, `TestAFloodOfPeersWorkIsAnsweredInPartAndInTime` |

The call for values has a new last field that says whether it is for monitoring. A server of 0.4.0 neither sends nor reads it, and such calls then queue as a peer's.

## What did not repeat

We ran `keyferry-fleet drill wave` on real processes with 20,000 accounts, 8,000 sleepers, 1,500 of them at a time, 20 updates a second and one core a node. From the seal on, the second replica of every old cell was stopped for 195 ms in each 200.
Each build had one run, on a machine that was busy with other work. All sleepers closed, in 12.1 s before the change and 13.2 s after, with no violation. So that was too small to fill a queue.

We did not run the scale model. It needs 45 GB of disk and an idle machine, and we had neither. Whether 128 cores now get through a seal is therefore not known. They were too few for that load, and will still refuse some of it.

## The cost

In a wave, an update that waits for a turn can have one of monitoring go first in every four. A peer's work that would have waited between 2.5 and 3 s is now asked of another cell. We measured neither.
