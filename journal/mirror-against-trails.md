# The mirror against trails, across machines

## The question

The read tier can now be lookup servers, which mirror every leaf, or lookup cells, which keep a share and cache trails. One machine cannot show what their calls cost through a real network.
We run the whole story at a quarter of the size on both at once, with the same seed: `quarter.toml` on 43 cores, and `cells-quarter.toml` on 51.

1. Which takes fewer cores, and which has the shorter waits?
2. Does the move now keep its pace on slow machines, which it [did not in run 3](a-clean-run-at-full-size.md#run-3-nearly-no-misses-and-a-move-that-collapses)?
3. What limits the wave? Run 3 did not reach it.

## The mirror wins at this size

Each ran once, with 50,000 lookups a second and 50 million versions. The mirrors had 7 machines of 4 cores. The cells had 9, as three [lookup cells](lookup-cells.md) of three for each log.
Busy cores include the kernel and the tunnel. Each row is the ten seconds that end then.

| Time | Mirrors: moved | Busy cores | Lookup p99, ms | Missed | Cells: moved | Busy cores | Lookup p99, ms | Missed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 100 s | 0% | 11.1 | 32 | 0 | 0% | 19.1 | 34 | 0 |
| 160 s | 2% | 15.8 | 86 | 0 | 2% | 22.2 | 98 | 0 |
| 400 s | 22% | 16.5 | 91 | 0 | 26% | 27.2 | Over 1,000 | 3% |
| 700 s | 40% | 18.2 | 68 | 0 | 50% | 27.8 | Over 1,000 | 8% |
| 800 s | 46% | 18.7 | 79 | 0 | 57% | 29.9 | Over 1,000 | 28% |

**Lookup cells took 1.4 to 1.7 times the cores, and 36 did not carry the move.** We stopped them at 57%. They had missed 1.7 million of 38.9 million lookups outside the faults.
All 10.1 million labels were then checked, with no violation. Their move was somewhat faster, which adds to their load. They never reached the wave.

The study behind the read tier had expected trails to save a tenth here. It assumed hours of warm cache, and a cheaper hit than a mirror's search. We sized the spec from a guess of 1.35 times.
The specs for cells now have a third more machines, which has not run.

## Where the cells' time goes

A third of the old log's proofs fetched some trail, both after five minutes and after seventeen. At first the cache was 58% full, so more memory would not have helped. Later it was full at 2.65 GB.
In the new log about 30% fetched one, and 7% had no top. The profile of two old replicas early in the move is flat, at 1.7 cores and about 6,000 searches a second each.

| Part | Share |
| --- | ---: |
| Reading paths from its own files, for its own misses and its peers' | 15% |
| The top, for searches | 7% |
| Storing and reading trails | 6% |
| Following the top, and encoding its feed | 6% |
| Applying its share of the epochs | 5% |

We take a mirror's search for the floor, since a hit makes the same proof. What stands in the way is the miss, which costs a call, a second turn and a keeper's read of cold memory.
Following did shrink to about a ninth of the time. But at a quarter of the pace it is small for a mirror too, so this run flatters the mirror.

Lookups were refused while the machines were a fifth idle. Each has a process for each log, whose schedulers both count on all four cores. We did not find out whether that is the cause.

## Where each wins

| | Lookup servers | Lookup cells |
| --- | --- | --- |
| While a log's leaves fit one machine's memory | **About two thirds of the cores,** and no cache to warm | |
| Once they do not | Every server slows at once, and more servers do not help | **Still work,** and a wider cell shrinks each share. This rests on the design and the simulation, and has not run on a large log. |
| A fast move | Each server applies every leaf | Each applies its share, and hashes the top |
| A server dies or stalls | **All the others divide its load,** and can borrow its records | One peer in each other cell takes its load |
| Two logs on one machine | **One process and one scheduler** | Two of each |

So the mirror stays, and the story runs on it. The manual sends a log to lookup cells once its leaves outgrow a machine.

## The mirrors' own run

That was 845f31c1 on 43 cores, with 27 of them busy. We stopped it at 76% moved, to keep the budget for [run 4](a-clean-run-at-full-size.md#the-question-for-run-4), so it too had no wave. There was no violation in 81 million lookups, or in the final check.
It missed almost nothing until the third fault, and **then showed two reasons why four times these machines would not be clean.**

| Fault | Cost | Cause |
| --- | --- | --- |
| Either leader | One update, and a gap of 2.2 s in writes | |
| A machine of voters | No lookup, but no head for over 80 s, and 19,500 updates | Another voter of its partitions had been behind for ten minutes. This is the known issue of a slow cell beside a failed one. The killed machine took 56 s to be ready again. |
| One of the seven lookup servers | 393,000 lookups and 2,400 updates, in 35 s | The others had only a fifth of their time idle. They lacked about a tenth, and at worst refused 36%. Refusals for forwarded requests were a large part, so we think that spilling made each search dearer. |

The move's pace did not collapse, but it fell from 0.09 to 0.05% a second after the first fault, for 30 minutes in all. The voters of one core were [waiting for their disks](a-move-that-stays-fast.md), and with one of them behind, each head needed both of the others.
