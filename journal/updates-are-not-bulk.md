# Users' updates are not bulk, however many they are

## The problem

A full-size run had 3,000 updates a second, 30 voters for each log, and about 28,000 labels moved a second. For about 15 s the old log
saved under half of its updates, though its heads were fresh and its leader stayed. It missed 3,196. Of those, 1,708 ended with "the open epoch is
full", and about 1,000 timed out. That leader refused 10.0 million writes, and admitted 4.4 million.

The leader took a batch for bulk if it had 64 writes or more. That was wrong in both directions, and the simulation shows each.

- **A replica's round of updates could be taken for bulk.** A replica has one such round under way at a time. At 100 updates a second for each
  voter, 0.64 s of delay makes a round of 64. That round waited up to a period for one of the move's eight slots, though its call has only 0.6 s, and was then refused
  if the move had used its share. Its updates joined the next round with the newcomers, so the state sustained itself.
- **A small batch of a move was taken for updates.** It could use the quarter of an epoch that is kept for them.

The metrics do not say how large the refused batches were. So that the first is what happened in the run is an inference from its two errors.
A replica does not otherwise mix the two kinds: only a lone write of the operator's joins a round of updates.

## The options

| Option | Verdict |
| --- | --- |
| A greater threshold | A longer hiccup passes it, and more of a move's batches fall below it. |
| Cut rounds into calls of 63 | Needs no new leader, but mends one direction only, and adds round trips when a replica is behind. |
| Go by the writes' kinds | A copy and an update are both `Value`. |
| Go by the token keys that a round names | Not every update has one. It is kept for replicas of 0.6.1. |
| **A class at the end of the call** | Chosen. It costs one byte, and never enters the Raft log. |

A round of updates takes no slot, and is not held to the bulk share. Batches of copies, tombstones and imported records keep to that share at any size.
Only those of 64 or more take a slot, as before, since eight small batches in flight would slow a move.
Published rows and erasures still go by size: a few are somebody's key change, and many are a load.

In a roll, a leader of 0.6.1 passes over the field and behaves as it did. A replica of 0.6.1 sends none, and drops it when it relays.
The new leader then goes by token keys, and else by size. No rule of admission, voting or signing has changed.

## What it gains and costs

With the bulk share of an epoch full, 200 updates at one replica took 9.4 s in the simulation, and now take under 4 s, which is the test's limit.
It has not been measured at full size. A move's small batches can now be refused while the share is full, so a frozen label may wait an epoch longer then.

## The storm of resends

A refused batch was sent again after 0.1 s, whatever the leader said, and each batch by itself. In a later episode the leader's refusals rose within seconds
to 400,000–800,000 writes a second, against 28,000 useful ones, and took 3.4 of its 4 cores. A late head shrinks the bulk share, so more of the
frozen backlog is resent, which makes the next head late.

| Option | Calls for 40 batches, while an epoch is full for 3 s |
| --- | --- |
| Each batch waits for the time that the leader names ("Tell users' updates from bulk writes by class, not by size") | 480. It still grows with the backlog. |
| Wait for the next head | Not tried. A head comes up to a period after the next epoch has opened, so room would go unused. |
| **After a refusal, a replica's batches queue, and the first probes at the time named** | At most 52: one for each batch, and four a second. |

So 30 replicas with batches of at most 384 labels have at most 46,000 writes a second refused while an epoch is full, whatever the backlog. That is arithmetic, and not measured.
Batches go on one at a time for two periods after a refusal, since releasing all at the first success would flood each new epoch. That costs a lone, distant
replica some pace, but only just after the leader was full. The first burst, before any refusal or after that calm, is not bounded. Large batches of published rows or erasures are resent as before.
The wait adds no risk: a write names the size at which it was checked, and the leader refuses it if that is too old.

At full size, one batch at a time was far too slow, and [the queue was replaced](a-move-that-stays-fast.md).

## Open: three elections in the new log

In the same run the new log changed leader three times in 8 s, with no hand-over, and missed 331 updates. This is from the logs and by reading. It was not reproduced.

- **The machine did not stop.** The first leader to fall shared its machine with the old log's leader, which stayed. So stolen processors alone do not explain it.
- **Shared connections are an unlikely cause.** Raft's heartbeats and votes have the urgent connection, and submissions come from other peers than the sequencers.
- **The collector's pauses are not the cause.** The longest on record was 49 ms.
- **Each leader was flooded.** The second refused 826,631 writes in its 4 s, and admitted 1,199. It reads and decodes a batch before it can refuse it, and encodes it again if it gets a slot.

The likeliest cause is that this flood, on the two cores or so that were left, kept the leader's heartbeats or their answers waiting in its own process for the 0.6 s that
an election needs. The flood follows the lead, which would explain the series. The queue bounds it, but no run has yet shown that the elections are gone. If they return, the next step is an execution trace
of a leader under such a flood on two cores, and then a refusal that comes before the batch is decoded.
