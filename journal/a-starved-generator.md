# A starved generator

## The problem

In [the first run at full size](a-clean-run-at-full-size.md), the hosts took about 70% of three generators' processors. Each had 8 cores and needed 3.3, so it could still have done about two thirds of its work. It did a tenth.
Its lag grew to a minute, its sleepers closed at one a second or less, and so the run could not end.

There were two causes. The schedule started every late operation, up to three seconds' worth. Those queued in the Go runtime, where the answers waited too, so the edge and the phones took healthy servers for slow ones and the work was wasted.
And the sleepers' process gets only idle processors, of which a starved generator has none.

## What we chose

The backlog stays in the schedule, where an operation costs nothing (`load/pace.go`).

- After sending 10 ms of its schedule, a stream yields to the goroutines that are ready to run. It never waits for an answer, so the load is still open-loop. It does not yield while a surge of the overload drill is unfinished, since the surge yields to it.
- A late stream sends 100 ms of its schedule at once, and the rest at twice its rate at most.
- An operation that is a second late is given up. It is a `never sent` miss, and its lag counts, as it would have had it been sent. An operation that is dropped because too many are in flight still has no lag, so that cannot make a second stalled.
- While its sleepers are awake, a generator that is giving up lookups sends none for 250 ms in every 500. The rest is shorter than the lag that causes it, so it does not keep itself going.

The verdict's rules are unchanged. A generator with spare processor time delays and gives up nothing, however slow the servers are. As before, a collapse of the servers can stall a generator that has little to spare, through the retries that it causes.

## Figures

We ran `drill steady --scale 0.0002 --lookups 3000` with two lookup servers, on four cores of a busy machine. For 20 s the generator was stopped for 80 ms in every 100. There are two alternate runs of each.

| | Before | After |
| --- | ---: | ---: |
| Lookups answered a second, while starved | 797, 799 | 1,985, 1,876 |
| Lookups that were sent and then missed | 39,558, 36,954 | 66, 203 |
| The worst second's lookup p99, s | 11.1, 11.0 | 1.9, 2.2 |
| The worst second's lag p99, s | 4.9, 5.4 | 1.3, 1.9 |
| Seconds of the schedule that were stalled after the release | 1, 2 | 1, 1 |
| Lag p99 in the 15 s before, ms | 2 to 10 | 2 to 6 |

Every miss was in a stalled second, before too. So this trial did not reproduce the full-size run's misses outside stalls, but only the wasted requests and a few `rate-limited` refusals.

For the rests we ran `drill wave` with 1,000 sleepers and 1,200 lookups a second. The generator and its sleepers had one shared core, and were stopped for 70 ms in every 100 from the seal on. This is one run of each, side by side.

| 50 s after the sleepers' return | Without rests | With |
| --- | ---: | ---: |
| Proved their heads | 208 | 1,000 |
| Closed | 0 | 190 |
| Lookups answered a second until then | 281 to 480 | 168 to 287 |

The final check needed no change. It had been waiting for the wave to end.

## What failed, and what we did not choose

Our first version measured a turn by the schedule's clock. The oldest operations became overdue while the stream yielded, so a turn sent about one. A turn now counts only what was sent.

We did not try these:

- **Giving up at 100 ms.** Any short pause of a healthy generator would then lose operations, and `clean_with_stalls` with them. The price of a second is that a starved generator's waits are all over a second.
- **An adaptive limit on what is in flight.** A slow server would lower it, which closes the loop.
- **Raising the sleepers' priority when they starve.** Leaving the idle class takes a privilege.

## What is left

A generator that keeps up with almost nothing to spare never rests, so its sleepers are still slow. The rests also take load off the servers, though only from a generator that is already stalled. We have not run this at full size.
