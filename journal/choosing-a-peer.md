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

## What is left

Servers choose by measured wait but do not hedge, since the client above them does. Writes and the mover's work avoid only peers that have failed: a detour would waste the VRF proofs that a cell has precomputed.
