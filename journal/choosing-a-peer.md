# Choosing a peer by measured wait

## The problem

Across machines, one slow replica (60 ms, 1% loss) set the lookups' p99 at 168 ms, where a dead one cost nothing. The client asked a replica last
for 2 s after it failed or was hedged, but forgave it at its next answer. A slow replica always answers, so it was forgiven at once and kept its share. Servers
passed over a peer only after a time-out, and had three ways of doing it. And a label has only two lookup servers, so nothing levelled their load.

## What we chose

`internal/transport/peer` keeps a mean wait for each peer. It reads no clock, so phones, servers and the simulator share it.

- **The caller's order stands unless a peer is clearly slower.** A phone wants one warm connection and a replica wants its own cell. Always taking the quickest would lose both.
- **The threshold varies from call to call,** between 1.25 and 3 times the best wait. We expected one threshold to make every caller leave a busy server in the same instant, and did not build that.
- **Silence counts as waiting.** A peer that hangs gives no sample until its calls time out, so one that owes answers is as slow as its silence is long.
- **A peer that has lost its share gets one probe at a time,** and a sample weighs more the longer it is since the last. A few good probes then undo a bad spell.
- **A lookup is hedged at the mean and four deviations, from 10 ms.** The floor was 25 ms, which can do nothing for a p99 of 25. The budget is as before: one extra request in ten.

## Numbers

All are from simulated clocks, without packet loss. None is from separate machines.

`TestASlowReplicaCostsNoMoreThanADeadOne` has the real client make 2,000 lookups of three replicas, at a median of 6 ms. Before is commit 7707804.

| One replica is | p99 before | Longest | Extra requests | p99 now | Longest | Extra requests |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| healthy | 16.5 ms | 30 ms | 0.1% | 16.3 ms | 23 ms | 3.4% |
| silent | 17.2 | 37 to 41 | 0.5% | 16.5 to 16.8 | 23 to 27 | 3.7% |
| 60 ms slower | 38 to 39 | 50 to 56 | 12 to 13% | 17.2 to 18.3 | 24 to 40 | 4.2% |

The earlier hedge is not free. It adds 3% to a healthy cluster's searches, and with this light tail it buys almost nothing. It pays when the tail is heavy: the package's own
model delays one call in 50 by 40 ms, and hedging takes its p99 from about 46 ms to 22, for 5% more calls. If cores matter more than that, raise the floor in `client/replicas.go`.

In the same model, two holders get equal demand, and one can serve only 30% of it. It settles at 26%, with a p99 of 25 ms. Averaging over 10, 20 and 50 ms gave 26.4, 24.8 and 25.5 ms, so we took 20.

## What went wrong

- We first made every probe wait 50 ms. The weaker holder then fell to 22% of the calls and the p99 rose to 27 ms, since it sat idle after each burst. Now only a peer that has failed waits.
- With 50 ms between probes of a failed peer, a simulated cell's lookups kept waiting for a paused replica. A server does not hedge, so each probe costs one lookup its first time-out. The gap is now a second.
- A lookup's detour round a slow peer in its cell led back to the same peer, because the choice of cell looked only at failures.

## Levelling, at full size

In [the run on 234 cores](the-whole-story.md) the slowest machines refused while a quarter of all lookup machines' time was idle. We found two causes, and mended them in 0986ee6.

**Sleepers' calls were not timed, and so went to either holder alike.** A shard has a fixed number of sleepers in progress, so they all come to wait at the slowest server. In a model with speeds that differ by half,
the quickest then worked for 80% of the time. Their waits differ too much to compare, so a caller now counts them. A holder loses bulk calls while it has a quarter more in progress than the other, and every server works for over 99%.

**A lookup left a server only once that was clearly slower, which is once it was full.** It then has no time for its epochs. A busy caller now also keeps a slow mean of how much longer a peer takes than the next, and sheds
calls from 3% on. The model has 32 edges, packets every 6 ms, and six servers of which the quickest is half as quick again as the slowest:

| Load | Rule | p99, ms | Hedged | The two slowest, busy | The two quickest |
| ---: | --- | ---: | ---: | ---: | ---: |
| 85% | Before | 13.5 | 1.5% | 99% | 75% |
| | Levelled | 11.3 | 0.6% | 96% | 75% |
| 92% | Before | 16.2 | 2.6% | 99 to 100% | 87% |
| | Levelled | 12.2 | 0.7% | 96% | 85% |

So most of the gain is in hedges that are no longer sent. The model's servers never stall, and waits there say little until a server is nearly full. Capping each sample at three times the mean made it slightly worse, and we left that out.

The 19 lookups that failed when a server died had another cause. By the logs, their one live holder was most likely behind, which is why nearly all others in the move failed. A lookup server now passes such a search on to a replica (9dfdb33).

## What is left

Servers choose by measured wait but do not hedge, since the client above them does. Writes and the mover's work avoid only peers that have failed: a detour would waste the VRF proofs that a cell has precomputed.

Finding a log's leader is still apart, in `rpc.Rotation`. Only one node can answer there, and the others' refusals say which, so a table of waits would add nothing but a risk to the time of a failover.
