# A drill for collapses

## The problem

Three releases collapsed at full size, each in a new place, and each after passing every drill on one machine. A small drill leaves its servers
nearly idle, so no queue ever stands. A run at full size costs 394 core-hours and finds one such fault. `drill overload` is meant to find the kind on six cores.
Its rules are in `cmd/keyferry-fleet/README.md`. Every figure below is from one run on six cores of a machine that was busy with other work.

## What "70% of capacity" is

Our first guess was to measure what each node uses, and to give it that divided by 0.7. Release 0.5.0's lookup servers were then 71% busy, and carried
**three times** the lookups at 90% busy with no miss. With 700 lookups a second, most of a server's time goes on waking for each one, and that cost goes once requests queue.
So we lowered the share until the load no longer fitted:

| Share, of the free-running use | Base load: lookup p99 | 143% of it: p99, and misses |
| --- | --- | --- |
| 1 | 86 ms | 221 ms, none |
| 1/1.3 | 33 ms | 141 ms, none |
| 1/1.6 | 102 ms | 76% missed, and no recovery in 20 s |
| 1/2 | 46% missed | 86% missed |

We chose 1/0.9. At that share the `capacity` trigger, which offers 143%, gave a p99 of 426, 47 and 42 ms in the three phases, with no miss. So "70%" is right only to within
about a fifth. The free-running use itself varied from 0.18 to 0.39 of a core between strikes, with the machine's other work. A strike near the edge can therefore pass once and fail once.

Fixed shares would repeat better. We did not take them, because the drill would then grow easier with each faster release or machine.

## What else we got wrong

| Try | What happened | Now |
| --- | --- | --- |
| Strike from the first second of the move | The busiest labels move first, so the new log's load doubled within a strike, and `capacity` missed 3,169 bystanders | The first quarter moves beforehand |
| Leave the generator in its own control group | It sent up to 450 ms late, and 9 ms at rest | It has a group with a high weight, and a surge yields to the base load. At rest it is 1 to 4 ms late, but still 50 to 400 ms in the worst strikes |
| Hold the replicas to their shares while all lookup servers load | Loading took 95 to 121 s, and grows with the directory, which grows with the number of strikes | Their shares are lifted after a minute |
| The customer's mix at a hundredth | By calculation, replicas would use a small part of the least share | Updates and monitoring are at a thirtieth |

Memory is held by each node's own settings, and the drill fails a node whose anonymous memory passes them. The page cache is not limited.

## Release 0.5.0 fails it

| Phase and trigger | Bystanders missed | Recovery |
| --- | ---: | --- |
| Before the move, `owners` | 1,791 | not within the 25 s watched; 20 monitors a second finished, of 42 offered |
| In the move, `lookups` | 1,525 | 1 s |
| In the move, `restart-lookups` | 2,436 | not within 25 s |
| After the seal, `lookups` | 27 | 0.8 s |
| After the seal, `restart-lookups` | 319 | not within 25 s |

These runs came before the first three of those corrections were made. With the finished drill and seed 52807, `owners` before the move missed 23,178 bystanders, and had not recovered after 75 s.
`journal/monitoring-backlog.md` has what the drill then found in the gateway.

## What it does not show

At full size, one range's replicas saturated and the heads stalled. In this drill the lookup servers give way first. Even with lookup servers of 2.6 times the share
and all owners in one range, 0.5.0's replicas were 91% busy and its heads stayed under 1.3 s old, though that strike failed too. Six cores cannot offer
enough monitoring beside the lookups. `pause-range` stalls the heads directly.

## The scale model

`make model` used to divide the reserves of memory with `sed`, in a copy of the source. They are now the node setting `reserves`, and the model and the drill share the code that holds processors.

**The model has not shown the collapse of 0.5.0, and as it stands it cannot.** It moves with no load, and the collapse came after 35 minutes of load had left owners with several unseen versions each.
Its replicas draw on one pool of processor time, so one range cannot saturate alone. And 0.5.0 ignores `reserves`.
We ran it once with the setting, as a 256th with 500,000 heads, to fit six cores. It moved and sealed, but lookup servers with a 32nd of a core missed up to 18% of lookups in the wave, and closed two
sleepers a second, so we stopped it. It was not run as a 32nd.
