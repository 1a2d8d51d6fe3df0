# One hop, and one layer that fails over

## The problem

In 0.7.0 four layers could repeat a lookup: the phone, the edge, a server that passed it on, and a server that borrowed. Each took slowness for a reason.
An edge also *spilled* a label's lookups to other servers while its holders were slow, and those passed them back to the same holders.
So on a nearly full cluster, a tenth of the calls were hedges before anything had failed, and the budget that a failure needed was already spent.

## What stands

[A lookup's fate](../internal/serve/route/README.md#a-lookups-fate) has the rules. These were the choices.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is a lookup hedged? | Only while its server answers no call at all | After a fixed 250 ms. One slow server in four would then cost more than the 20 ms that `TestLookupsGoRoundASlowOrSilentServer` allows. |
| How often? | Once after a refusal, but past up to three silent servers | Two calls whatever happens. Both holders of a label can stall together, and `TestSlowLookupServerSeeds` allows no miss then. A silent server does no work. |
| How does a server know to take no second hop? | The edge says so in each request | By the edge's token. A program may have that token and not know the shares, and all its lookups would then be borrowed from the voters. |
| How does a pipeline carry the terms? | A third protocol name, and three bytes before each request | A flag. None was left, and a server of 0.7.0 would refuse the request. |
| Who finds out that a server is back? | The edge, by asking for routes | Phones' lookups as probes. A server that is far behind answers those quickly, within its lease. |
| What if most servers are absent? | Their labels' lookups go to them all the same | Stand-ins until none is ready. With one ready server of seven, that one would borrow for five lookups in seven, and lose its own. |
| Are repeats shed first? | No. The attempt only keeps a server from hedging again. | A second attempt is now nearly always a lookup that was saved from a dead server. |

Deleted: spills, the servers' own stand-ins, the spare and the foreign hedge, a hedge's cost, and the edge's two limits for hung servers. Spilling also spread a flood of one label,
so lookup servers now use the count of popular labels that lookup cells had. The first holder of a label's trails keeps its lookups by a slack of 40 ms in the ordinary choice.

HTTP carries no terms. A phone's patience is longer than any queue of lookups, so they would change nothing.

## Figures

Seven lookup servers and three cells ran on five cores, each held to a share in periods of 10 ms, with 5,000 lookups a second in a move. Some servers were paused for 30 s.
"Before" is bcef5f2a, which already has the fixed order of classes. "After" is a40973a7, whose phones also repeat differently. Each figure is from one run. A try is a request that left the edge, for each log asked.

| Setting | | Tries, before the fault | Tries, while away | Missed while away | Missed in the 15 s after |
| --- | --- | ---: | ---: | ---: | ---: |
| Two paused, and the rest 90 to 100% busy | Before | 1.12 | 1.10 to 1.13 | 70 | 5,652, and 17% of the worst 5 s |
| | After | 1.05 | 1.00 to 1.02 | 0 | 129, and 0.45% |

The edge's absences and the single hop were built together, since each replaces a part of spilling, so we have no figure for one without the other.
The tries before the fault are hedges of servers that had used up their share of a period, and so were silent.

An edge from before this change, with the later servers, missed nothing in the same setting, and made 1.07 to 1.11 tries. The machine was about a seventh quicker in that run.
A killed server cost no lookup with the rest 85% busy, and neither did its restart.
With one paused and the rest given too little, the worst 5 s missed 44% before and 16% after. The lookups' p99 rose from 1.8 to 3.3 s, since a phone now waits before its repeat, in each log.

**A loading server's budget.** When all seven servers lost their mirrors under 4,000 lookups a second, they loaded in 10.5 and 9.9 s with the usual 16 calls to each voter, and in 7.8 and 7.9 s with two. With no load they took 4 to 6 s.
About half of the calls were missed meanwhile, either way. We did not limit the rate, since a small cluster's voters can answer all its lookups.

## What went wrong on the way

- **A server that was two heads behind came back at once.** It was not late, but refused the labels that had just moved, so a lookup met two refusals. Eleven of 30 seeds missed some. An absent server must now also reach the head that the edge had seen.
- **A dead server among busy ones kept its lookups.** Its calls were all overtaken after about the usual wait, so its mean looked usual. Calls that were given up now count as silence wherever a peer is chosen.
- **New servers are named long before they hold anything.** A stand-in would have borrowed all their labels from the voters. It now passes a lookup on while a former holder still serves the partition.
- **Servers knew their peers' health only from the lookups that they passed on.** With none, a stand-in spent both of monitoring's attempts on the dead holders, in 3 of 150 seeds. It now has a third, which reaches a voter.
- **An edge among many cannot tell silence from a wait.** With 16 edges, each had about one lookup at a server. Hedges after 15 ms added 7% to the tries, and with one holder paused 5 to 8% of the lookups were borrowed,
  although the other holder was well. An edge now waits 50 ms, and 100 ms before it hedges to a stand-in. The figures above are from before that, with one edge.
  We first chose 250 ms. The drill's `pause-server` then missed nothing, with 1.01 tries and 0.001 calls to voters a lookup. But two late holders both refused a lookup before its hedge left, in 33 of 70 seeds.

## Open

- The request path grew. Package `relay` has about 180 lines more than in 0.7.0, and `rpc` lost about as many with spilling as hedging by silence and the terms added.
- A batch is not hedged, so a holder that has just fallen silent delays a sync by 600 ms.
- A server's `/readyz` still goes by its lease. A balancer in front of phones with no edge sends them to a server that is up to a lease behind.
