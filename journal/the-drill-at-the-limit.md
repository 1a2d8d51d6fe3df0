# The drill at the limit

**Open.** Can one machine show what [27 machines did](faults-at-a-quarter-of-the-size.md) to a nearly full cluster? For a power cut, it can. For a lost server it shows the counts, but the share that is missed
still depends on what else the host runs. No run showed a wrong answer.

Every figure is from one run, on seven cores of a host whose load average was 50 to 280. The same search took the servers from 240 to 350 µs as that changed.

## What was built

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does a clone get a retry budget of its own? | From its call's context, in an internal package | A client for each lookup, which would parse a state each time. Or a budget for each clone in the product, which would let an app's server multiply an overload. |
| Where are tries counted? | As they leave an edge, less those that the edge holds back | At the servers. Release 0.7.0 does not report refused searches apart from updates, and a paused server reports nothing. |
| Tries for each what? | For each log that a lookup asked | For each lookup. That is 1.2 to 1.5 in a move with no repeat at all. The report has both. |
| Whole cores? | For each role, with fixed parts of them for its machines | One for each server. Seven such servers need over 12,000 lookups a second, and the generator takes 0.7 ms for each. |
| Correct the shares for the host's speed? | No | We timed a fixed computation on the servers' processors. It moved by 30%, and followed the servers' cost only weakly. |

Hops are the searches that were answered with a call to another server, since 0.7.0 counts those. They include questions about the fence.

## Finding the shares

**Our wrong guess was that a third of the time idle is a third to spare.** At 2,500 lookups a second over 16 edges, a server wakes for nearly every request. A search took 340 µs there, and 100 to 150 once requests queued.
These runs had 0.7.0's nodes, and leases of 6 s but for the last.

| Share | Lookups | Move | Busy | What the worst ten seconds missed |
| --- | --- | --- | --- | --- |
| 0.2 | 2,500 | 300 | 72% | Nothing in a pause or a cut. The servers first filled up at about twice this load. |
| 0.17 | 2,500 | 300 | 80 to 88% | Nothing in a pause or the backlog, and two lookups in a zone's cut. `double` passed, with a capacity of 4,780. |
| 0.18 | 3,000 | 1,000 | 87 to 98% | Nothing in a pause. A cut missed 0.8%, and 5.6% after it, but 4% before it too. |
| 0.18 | 2,500 | 2,000 | 93 to 100% | Up to 27% with no fault. Half of the searches asked where the fence is. |
| 0.14 | 3,000 | 1,000 | 98% | 25% with no fault |
| **0.14** | **2,500** | **300** | 75 to 90% | See below. These are the defaults, with leases of 30 s, so that a server can [return within its own](bugs/a-servers-return-cost-more-than-its-absence.md). |

## Release 0.7.0 and this one

Each ran its own nodes, edges and phones, on seed 60311 and at scale 0.008, with faults of 20 s. The host was about a fifth slower for the second.

| | 0.7.0 | b5bdeea3 |
| --- | --- | --- |
| Tries for each log asked, with no fault | 1.04 to 1.08 | 1.07 to 1.08 |
| A pause: missed in it, and after it | 0.3%, none | 1.5%, none |
| Calls to voters for each lookup in that pause | 0.003 to 0.09 | 0.05 to 0.08 |
| A zone's cut: missed in it, and after it | 3.3%, **8.0%** | **13.9%**, 1.1% |
| Hops and calls to voters, in the 5 s after that cut | 0.58, 0.41 | 0.20, 0.10 |
| A power cut: until every lookup is answered | 148 s | 78 s |
| A search's bytes after it | +33% | +7% |

So a return no longer costs more than the absence, and a power cut costs half as long. We had no time to run each step of the design by itself, or 7a00dcaa at these shares.
[The fixed order](classes-get-a-fixed-order.md) and [one hop](one-hop.md) have figures of their own.

## A whole run

This was 11325262 on seed 60311, beside the whole test suite. We stopped it in its last strike.

| Strike | Missed before it | In it | After it |
| --- | --- | --- | --- |
| `none`, `kill-server` | None | None | None |
| `pause-server` | 0.07% | 27% | 4.9% |
| `cut-server` | 1% | 18% | 6.5% |
| `cut-zone` | 7% | 21% | 6.7% |
| `backlog` | 16% | 0.2% | 32%, and 83 devices gave up |

`double` met its limits, with 2,857 answered a second of a capacity of 2,870, and 0.79 tries. So by then the base load was 87% of the capacity, and not two thirds.
After `power-cut`, nearly every lookup was answered from about 160 s on. But no ten seconds were free of misses when we stopped the run at 200 s, with 84% moved, and 2,100 devices still waited to monitor.

From `cut-server` on, the cluster was over its limit with no fault, so those rows say nothing of their faults. The drill now says so. The host was slow, and by then over half of the labels had moved, each of which makes more lookups ask both logs.
The shares should perhaps follow that.

**A slight excess still costs far more than itself.** Whenever the median wait passed about 0.1 s, an answered search took 320 to 400 µs in place of 260. Tries rose to 1.2 or 1.3 and borrowed records to 0.13 a lookup,
and the commonest miss was a time-out. A killed server, which refuses at once, cost nothing. We suspect that edges take a full server for a silent one. A share's pauses make that likelier than on a real machine.

## The gauged mode

This was a2fb556f before the move, on seed 60311 and at scale 0.002, beside [the earlier figures](the-drill-on-the-workers.md). Those are of d549fd60, or of 09320ac9 for `owners`.
The other 47 strikes and a fresh seed were not run. Each cell has the bystanders missed, and the recovery if that took over 10 s.

| Trigger | 0.6.1 | Earlier | Now |
| --- | --- | --- | --- |
| `capacity` | 0 | 445 | 0 |
| `connections` | 0 | 1,430 | 0 |
| `one-label` | 130 | 3,072 | 1; 46 s |
| `owners` | | 297; over 75 s | 0; 63 s |
| `release` | 0; 16 s | 1,639 | 605; 31 s |
| `lookups` | 1,850 | 0 | 2 |
| `updates` | | 0 | 1 |
| `slow-cell` | | 0 | 0; 40 s |
| `monitors`, `slow-leader` | | 0 | 0 |

Six of the ten fail. The misses of `one-label`, `lookups` and `updates` were all new connections that a full server closed. Each slow recovery was a lookups' p99 of 109 to 162 ms, and the gauge had left the servers 99% busy before `slow-cell`.

**We have not shown that no design could pass any strike.** `release` comes closest. At 70% busy, a minute's backlog needs 60 × 0.7 ÷ 0.3 = 140 s of a replica's spare time, and the drill allows 10 s.
So nothing that takes updates in order of arrival can recover in time, unless a queue makes them far cheaper. But a server that always took the newest first might, and 0.6.1 missed no lookup in it.
