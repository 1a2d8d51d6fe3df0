# A starved leader

## The problem

In the second run at full size, a leader whose host took most of its machine signed nothing for 13 s. Only the backstop, which waits ten seconds, removed it.
In the third, each log's leader in turn lost about 60% of its time for minutes while a follower's machine was quiet. Heads stayed under 2 s old, so no rule moved the lead.

Heartbeats need one turn on a processor in 600 ms. A head needs a dozen turns in a row. Between those two lies a leader that stays and does little.

## The options

| Signal | Verdict |
| --- | --- |
| A shorter backstop | Not built. It needs no cause, so slow voters would depose healthy leaders, [as they once did](when-a-leader-hands-over.md). |
| Followers judge by the gaps between heartbeats | Not built. A lossy link looks the same, and a follower that is itself starved would accuse the leader. |
| **How late a sequencer's own tasks run** | Chosen, for starvation. It sees a quota, a pause, a host and a long queue in the process alike, and nothing of the cells or the network. |
| **The kernel's count of stolen time** | Added after the third run. A host that takes 60% in short slices may delay each task by only milliseconds. |

Each sequencer sleeps for 100 ms, queues behind the sockets, and notes how late it is. Lateness beyond 50 ms is a debt, of which one sleep adds at most 350 ms. At 600 ms it is starved.
Each Raft message says whether its sender is prompt, so the lead moves only when a better machine is known.

A leader is *hindered* at 30% stolen, over about 5 s, and then needs an heir under 15%. In the third run's samples, the two bad spells were at 49 to 66% with another
sequencer mostly under 10%. Shorter spells of 20 to 50% came on most machines. So a hindered leader may spend only three changes of the budget, and then one in two minutes. That keeps the budget for a starved one.

A starved follower also held up the cell and the lookup servers that pull from it. It now refuses them while the leader is prompt, and they probe it every 2 s.

## The argument

Nothing here changes what is voted on or signed. It changes when Raft is asked to transfer the lead, and which of several equal sources a server pulls from.
A leader does not hand over before its log is warm, or while it holds the operator's word, since an heir would lack those. A sequencer of 0.6.1 says nothing of its condition, and is never chosen.

At first the heir was not asked whether it reaches the cells, the witnesses and its signer, since the older rules would hand the lead back. A review showed the cost: with the prompt sequencers cut off from the cells,
five simulated minutes had 10 elections and 51 s with no head. The leader now asks as soon as it is a quarter of the way to starved, so that the answer is there in time.

## What it gains

| Fault | 6a3b3bcd | Now |
| --- | --- | --- |
| Simulated: the leader runs for 2 ms after each 150 to 300 ms | It stays. | Another leads within 3 s, after one election. |
| Simulated: all three are starved alike, or the leader pauses for 400 ms every two seconds | | No election |
| Simulated: starvation follows the lead for three minutes | | At most 9 elections |
| Real: a control group holds the old log's leader to 2.5% of a core for 16 s, in a move of 1,200 labels a second under 1,000 lookups and 100 updates | Another leads after 12.1 s. Heads are up to 6.0 s old, the run's update p99 is 7.8 s, and 12 lookups are missed. | After 2.2 s. 2.1 s, 2.3 s, and none. |
| `drill starved`, a follower: age of heads at p99, in each log | 1.39 and 1.23 s | 1.07 and 1.04 s |

The real runs are one each, on four cores of a busy machine. The rule for stolen time has run only in the simulation, with readings that we made up.

The stall needs a narrow band of starvation. At 1% of a core the old leader's heartbeats stopped too, and it was replaced in 1.3 s. Under the drill's pauses it had enough for so small a load.

We built no priority for heads inside the leader. The share of bulk writes already falls when a head is late, and [the flood of resent writes](updates-are-not-bulk.md) is gone. If every sequencer is starved, heads are still late.

## Why a stalled log lost lookups

We had suspected that searches which wait fill the edges' windows and the servers' memory. **The cause that we found was the lease.** The fleet's specs give leases of 6 s, so that a move starts promptly, where the product's default is two minutes.
A server whose lease has ended needs the leader for every label that has not moved.

`drill starved` pauses all of one log's sequencers, about halfway through a move, under 1,500 lookups a second.

| Lease | Pause | Missed for the old log | For the new log |
| --- | --- | --- | --- |
| 6 s | 5 s | 4 of 12,032 | 0 of 12,116 |
| 6 s | 12 s | 4,225 of 22,582 | 4,587 of 22,744 |
| 30 s, with today's code | 12 s | 48 of 22,470 | 0 of 22,388 |

Today's code missed as many as 6a3b3bcd at 6 s, so the gain is the lease's. We take the 48 to be lookups of frozen labels that had their copies, which P3 forbids to answer. We did not check that label by label.

No refusal at 6a3b3bcd named a window or memory. This load is too small to fill either, so it does not rule them out at full size.
