# Gauging the overload drill by saturation

All figures are from four cores of a shared machine with a load average over 100, with seed 60311, before a move. Each is one run.

## The problem

The drill gave a lookup server what it used in a free run, divided by 0.9, and called that 70% of its capacity. Most of a free server's time
goes on waking, and that part changes with the machine's other work. Servers that were "87% busy" answered 2.8 times their load,
and three of six strikes of `same-token` [overloaded nothing](edges-names.md).

## Options

| Option | Verdict |
| --- | --- |
| Flood the server, and divide its time by its answers | Not built. It counts refusals, so a server that wastes time on them gets a larger share. It also misses the fixed cost of epochs. |
| Bisect the share | Not built. Each saturated step needs its backlog drained before the next. |
| Gauge once in each phase | Not built. The machine's speed drifts twofold within minutes. |
| Offer the load of `capacity`, and lower the share by a tenth each second until it no longer fits | **Chosen.** It is the definition of 70%, and adds about 10 s to a strike. |

A second counts as saturated if a tenth of its lookups, from either edge, were missed or took over 100 ms. It is judged a second later. A median would not do, since a queue
that is served newest first keeps that low. A p99 would not either, since one collection of garbage passes it.

## Why it is as strict

- The descent starts at the earlier share, so the result is never larger. Other nodes' shares are as before.
- No rule for a strike changes. A node that dies or passes its memory during the gauge fails the strike too.
- The only misses that are left out are those of operations in progress between the first lowered share and the end of the gauge's own operations. The free run's still count.
- The gauge has its own edge and token. So the servers learn no higher rate for the bystanders, and the strike's edge is still cold.

## What we got wrong

The first version used the strike's own new edge, and ended after two saturated seconds. In one strike of four it then stopped at the first step,
probably because that edge was still connecting and fetching tops. It now warms its edge for a second, and needs three in a row.

The second version watched only the added lookups, and allowed a quarter of them to be late. The workers' fair queues favour those, so it went down to 66 to 81%, where the
base load alone had a p99 of 229 to 623 ms in two strikes of four.

## What it shows

These ran on the gate, before the workers replaced it, with the first two versions. [Those on the workers](windows.md) had the last.

| Strike | Gauged, of the earlier share | Bystanders missed | Their p99, ms | Of the surge, answered a second |
| --- | ---: | ---: | ---: | ---: |
| `capacity` (first version) | 81% | 1 | 389 | all |
| `lookups` (first version) | 81% | 3,322 | 1,557 | 625 of 2,667 |
| `slow-lookup` (first version) | 73% | 1,012 | 1,114 | |
| `lookups` | 81% | 0 | 295 | 1,146 |
| `same-token` | 90% | 0 | 295 | 1,548 |

So `capacity` is now at the servers' limit, and every surge of lookups overloaded them. **The force still varies:** the last version gauged 81 to 100% in four strikes in a row. Stalls of the machine pass for saturation, and its speed changes between the gauge and the strike.
A server can answer twice the base load's lookups at "143% of the whole load", because it then puts off monitoring and updates.

**`slow-lookup` is close to impossible when the gauge is exact.** Three servers at 70% need 2.1 servers' capacity. With one at a third of its share they have 2.33, less the epochs that the slow one must still apply.

A single strike takes about 35 s to prepare and 45 s to run. Owners and veterans are now made only for the strikes that use them.
