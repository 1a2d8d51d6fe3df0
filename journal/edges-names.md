# Why two of 32 edges were spared, and a name for each edge

All figures are from a machine with a load average over 100, so counts mean more than waits. The simulated ones use the
real scheduler on a simulated core, as `internal/transport/admission/edges_test.go` does.

## Two of 32

At full size, while the lookup servers were short, 30 generators each lost 28% of their lookups and two lost almost none.

We first suspected the usual rates: an edge whose line happens to empty learns a higher usual rate, is favoured for it, and
so keeps an empty line. The simulation does not show that. The cause that it does show is in the fleet. Each generator minted its edge's token for itself, with the same
key, claims and life. Ed25519 is deterministic and the expiry is in whole seconds, so **generators that started in the same second had the same token**, and one that started
in another second had its own. The gate is fair to tokens, so a token with one or two edges behind it never reached its share.

Here 32 edges send about 100 lookups a second each, and their server then slows to three quarters of their need for 8 s.

| Edges on each token | Refused, % of each edge's lookups |
| --- | --- |
| 32 | 20 to 21 |
| 1 each | 18 to 23, in the order of their rates, which differ by 6% |
| 30 and 2, or 30, 1 and 1 | **21 to 24 for the 30, and 0 for the other two** |
| 16, 14 and 2 | 25 to 29, 15 to 18, and 0 |

Only a split of 30 from 2 gives the run's pattern. We do not have that run's tokens or starting times, so this is an inference, and
the next full run is its test. The fleet's tokens now have one fixed expiry. So all generators share one, as a deployment's edges do.

Names do not mend this by themselves, since they must not add to a token's share. **A deployment has the same inequality while `edge.json` is being renewed:**
in an overload, the few edges on one token are spared before the many on the other. Weighting each caller by the time that it has lately used would remove that.

## One token for all

With one token, the server's queue is first come, first served, so a burst at some edges is paid for by all.

| Option | Verdict |
| --- | --- |
| A token for each edge | It is a step for the operator, and the chart's replicas share one Secret. |
| An account for each connection | Edges replace connections every 50 s and open more under load, so a usual rate is forgotten and a busy edge gains. |
| The caller's IP address | It needs no wire change, but NAT, tunnels and `keyferry up` merge edges. It is what a caller of version 1 gets, so that old edges do not count as one during a roll. |
| A name in each request | All eight flags are taken, and 0.6.1 refuses a request that it cannot parse. |
| A name in the hello, with a second ALPN protocol | **Chosen.** TLS negotiates it, so neither end probes or falls back. It costs nothing for each request. |

A `pipeline.Transport` draws its name when it is made. Nothing is stored, so a copied folder cannot copy a name. The name changes
at a restart and when the edge's authorities change, which costs only its usual rate. Only a token with the scope `edge` is divided, or each phone's token would
get an account for each edge that it used.

A name's account has a line of its own in the gate's one heap. Its step is its token's, times the sum of the weights of the token's waiting lines over its own weight. That
needs no second heap. We compared it with making each name a whole account, by changing one line of `Named`:

| Simulated, on a core that answers 2,500 a second | No names | Each name a whole account | Names divide their token |
| --- | ---: | ---: | ---: |
| Steady lookups refused beside a burst of three times the capacity: 1 edge beside 1 | 67% | 0 | 0 |
| 4 edges beside 28 | 60% | 0 | 0 |
| 28 edges beside 4 | 66% | 0 | 0 |
| Two tokens flood, and one uses 2 names: its share of the answers | 50% | 67% | 50% |
| It uses 64 names | 50% | 98% | 50% |
| It uses a new name for each request | 50% | 99.5% | 13% |

Fair turns are not enough, since a burst also fills its token's backlog and memory, and the others are then refused before they queue. The two bounds are eased in opposite directions.
A name's bytes count twice against a shared token, so the token's bound holds exactly. By our arithmetic, the same rule for the backlog would leave all steady edges
together about 10 ms of room when eight edges burst. So there a name with less than an equal part may pass the token's bound, by a third in all. That lengthens a queue, and adds no turn.

## On real processes

`drill overload --phases before --triggers same-token`, on four cores, with seeds 60311 to 60313. The builds ran alternately, with the same generator.
Each strike has about 21,000 bystanders' lookups.

| Bystanders missed | Before | With names | With names, and the second edge on its own token (`lookups`) |
| --- | --- | --- | --- |
| The default `--squeeze 0.9` | 85, 0, 0 | 2, 0, 0 | not run |
| `--squeeze 1.2` | 6,424, 8,632, 12,237 | 0, 374, 1,452 | 3, 227, 2 |

At the default, three of the six strikes overloaded nothing, which is the known fault of the drill's gauge. At 1.2 the base load alone keeps the servers 97% busy, and the strike still fails in two runs of three.
We did not find out whether a shared token is really worse there than two, or whether those strikes were only harder. One difference is by design: a token that is over its usual rate as a whole
loses its favour against other tokens, and its steady edges lose that with it.

`BenchmarkFastPath` on one core took 584 to 636 ns before, 584 to 634 for an account with no name, and 598 to 823 for a named one. On four cores those were 713 to 722, 706 to 778 and 814 to 889.

An edge of 0.6.1 relayed an update and a lookup to a cluster of this code, and an edge of this code did so to a cluster of 0.6.1.

## For the workers that replace the gate

Keep `callerName`, `payers.accountOf` and `Account.Named`. The rest of `names.go`, and the weights in `fair.go`, go with the gate.
Bulk work is not divided by name, and neither are tops, which travel over HTTP. Windows can be a third ALPN protocol.
