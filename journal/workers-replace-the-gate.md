# Workers replace the gate

All figures are from four cores of a machine with a load average of 100 to 1,000, whose disk was shared too. Trust counts and large ratios only.

## The problem

The gate decided when work might start, by assumed costs. It gave nobody a core and told no sender to slow down, so excess was paid for by all, and every
admitted lookup waited behind 250 ms of others. Habits, respites, surge cuts, long rounds and reserved turns each corrected one pair of classes.
At full size a wave got 18 cores while 80 stood idle, and a server with a third of its cores fell minutes behind, since its epochs had no real reserve.

## The design

A core is a place that some task holds. One tree of queues (class, token, name) hands out the free ones by start-time fair queueing on measured time.
A piped request waits with no task, and a worker runs it. All else parks its own task. [The README](../internal/transport/admission/README.md) has the rules.

| Choice | Why | What we did not take |
| --- | --- | --- |
| Any task may hold a core | Callers kept `Turn`, and the simulator needed nothing new. | Fixed worker goroutines, for which every wait would need a continuation. |
| A request leaves its core when it asks its context for `Done`, or after 2 ms | No caller can forget. The pipeline's reader already did this. | Explicit calls before each wait. |
| A busy core polls the network after each 500 µs | Go polls only when idle, so otherwise the queue stands in the kernel. | |
| Light tokens share one queue | With a queue for each phone, newcomers would stop the virtual clock, and nothing could be served newest first. | |
| A reader pays for its reading | A burst's reading then comes out of its sender's share. | Refusing frames unparsed. Parsing is a tenth of a refusal, and names the token. |
| Epochs hold real turns, and weigh 50 once one has taken 250 ms | Paying after each step gives no reserve, since the epoch is not waiting when a core is handed out. We argued that, and did not measure it. | Half of the cores, as before. |
| Ten rows in one table | Tops, peers and writes each need their own patience or memory. A row costs no code. | Four classes, as planned. |

## What we guessed wrongly

- **That a queue of 50 ms should be served newest first.** At 87% load a stall of 100 ms takes 700 ms to drain, so the oldest would expire where oldest first refuses none. It now turns at three quarters of its patience.
- **That the clock shows when a queue is hopeless.** After a stall of 350 ms that rule refused 292 of 1,700 simulated lookups. By the queue's own measured cost it refuses none.
- **That serving the newest is enough for a flood.** Alone it left 44% of capacity at five times the load, with 203 MiB of queue. Refusing the excess as it is read gave 60 to 69%.
- **That usual use is time in a second.** The drill gives a server a sixth of a core, so all usual parts were small beside the least weights, and a flood took 30%. A minute's pause also erased them. Usual use is now a part of the parent's work, and fades only as the parent works.
- **That a flood shows as a standing queue.** One that keeps to its window often empties it. In the drill its weight grew to 0.56, against 0.29 for the steady edge. Congestion now lasts 500 ms, after which `lookups` missed no bystander.
- **That a window can aim at a wait.** On a host that runs in bursts every queue is old, and a steady edge's window fell to 16. Its least is now 16, plus its usual part of 128.
- **That virtual clocks need move only for queued work.** Lookups that never queued built up a debt, and got nothing for the first 100 ms of a surge.

## Figures

`bench overload`, with one core at five times its capacity. The first two rows alternated with the gate. One run of the second was lost to our script.

| Flood | The gate (db49770d) | Workers | Of those answers, within 25 ms |
| --- | --- | --- | --- |
| `edge`, which keeps to its window | no such load | 95%, 85%, 105% | 86%, 97%, 87% |
| `pipeline`, which ignores it | 80%, 80%, 76% | **64%, 69%** | 94%, 92% |
| `handshakes`, one run | 107%; others' heads 696 ms at p99, 32% missed | 94%; 84 ms, none missed | not measured |
| `http`, one run | 124% in an earlier run | 117% | not measured |

**A flood that ignores windows now gets fewer answers than it did,** though they are prompt. The study found none within 25 ms behind the gate. Each refusal costs about 1.7 µs there, against 28 µs for a search:
a quarter of the core goes to reading frames and a tenth to writing. We did not find why the gate's were cheaper. Its generator sent less in two of the three runs.

**The path is no nearer its floor.** `BenchmarkPipelineOverhead` took 15.9, 15.5 and 16.0 µs with the gate, and 18.2, 17.8 and 16.6 with workers, alternately. We put that down to polls and readings of the clock.
A worker still leaves its writes to the connection's writer, and each new worker grows its stack, which was 1.4% of a flood's profile. The floor for the whole search is 17 µs.

Admission has 1,480 lines, where it had 1,990. The goal was half. About 520 are memory, rates, metrics, timing and the listener, which did not change.

## The drill

Bystanders missed, in single strikes before the move. Each column is one run of one step of the tuning, so the steps' gains are not apart from the noise. There has been no whole run.

| Strike | As first landed | Congestion lasts | Usual use by work | Least window by use (seed 97833) |
| --- | ---: | ---: | ---: | ---: |
| `lookups` | 634 | 0 | 0 | |
| `same-token` | 0, with the earlier gauge | | 0 | |
| `connections`, `updates`, `monitors` | 0 | | | |
| `slow-lookup` | 1,179 | | | **12**, all on new connections |
| `capacity` | | | | **51** |
| `release` | 4,660, with the earlier gauge | 7,211 | 4,283 | **847**, and 19 s to recover |

The last column shared its cores with other tests. In `release` the base load alone keeps the servers over 90% busy. The other classes' least weights and usual parts then took 40% of the measured time, which is more than lookups can spare.
The gate's respites cut those shares for ten seconds, and nothing does now. We have not compared the two on this strike with one gauge.

## What is left

- **A crowd of handshakes from many networks** cannot be told from the usual ones, so that known issue stays. One network's crowd has its own queue, but the listener still closes connections blindly once 375 wait for each core.
- A voter's epochs and a connection's writer run outside the scheduler. They go first, since a poll returns only when they leave a processor idle.
- Tokens no longer share a full server by their rates. A rate still bounds a token's requests, its usual weight and its share.
- A large publication now waits for every ready lookup server. One that dies meanwhile delays it once, by 30 s.
