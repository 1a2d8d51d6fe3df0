# Where the work stands

This round began at 0.5.0 (6f6d00aa), and has four parts. The first is over: the bugs that fork the log or hide a forgery, and the collapse at full size.
The README lists what is open. No run has been made on separate machines since 0.5.0.

## Done

| Area | State | Entry |
| --- | --- | --- |
| Forks by a restore or a clone | Fixed and reviewed, but for a log's first hour | [Reservations](reserving-heads.md), [incarnations](incarnations.md) |
| Erased values that came back | Fixed and reviewed | [Erasures](erasures-outlast-the-folder.md) |
| The phone's repeats, flags, seals and monitoring | Fixed and reviewed. Four other issues are now stated limits, and not fixed. | [The review](a-review-of-what-a-phone-checks.md) |
| Three slow clocks | A stated assumption, after one attempt | [The clock that leases need](the-clock-that-leases-need.md) |
| The links of the collapse | Each is bounded, on one routing loop. **The overload drill still fails.** | [Bounded calls](bounded-calls.md), [a backlog](monitoring-backlog.md) |
| Cheaper runs | One script, and a merged report. A start late in the move is only designed, and the generator is no cheaper. | [A run that is hard to lose](a-run-that-is-hard-to-lose.md) |
| The new store | Built, measured and chosen. Nothing uses it. | [Leaves in pages](leaves-in-pages.md) |

## Next, in order

1. Close the first two known issues, which are of class 1: a log's first hour, and tombstones shown to a dropped key. No speed work may land before them.
2. Make `drill overload` pass. Five causes have expected-failure tests, and [their entry](overload-causes.md) has the fixes that were tried. The drill's own gauging of shares varies twofold, and can decide a strike. All its strikes have never run together.
3. Run the story at full size, with `deploy/fleet/155.toml` and `run.sh`. Rehearse with `small.toml` first. A replica needs 18 GB of disk, and only the first generator's merged report need be collected.
4. Put lookup servers on the new store. It first needs a table of distinguished entries, since a sleeper's key costs five times today's.

## Found by reading, with no test yet

Each needs a fix, or a test and a row in the README.

- A fill that is repeated with `--stolen` can leave erased values, if the first fill's folder had withdrawn that erasure.
- In a log with no witness, publishing a recovery does not notice that the old log was restarted without `--cancel`.
- An erasure whose record comes late must be repeated by label, which also destroys values saved since. 0.5.0 could sometimes spare them.
- A log that is closed at its witnesses, and still runs, goes on granting leases. One that does not yet reserve goes on signing.
- `keyferry reserve` does not check for voting replicas that were rolled back.
- A `Report` that an app rebuilds from a nil `Changes` alone acknowledges every answer.
- `Network.Stranger` sets its call after `Begin` has fixed the patience, so a comparison for forks may give up after 750 ms of closed connections.
- Replicas map their files without `MADV_RANDOM`. With short memory and a read-ahead of 8 MB, one search read 44 MB in a benchmark.
- `deploy/chart`'s `roll.sh` stalls at a restarted witness while its log waits for `vouch`.

One faults drill ended with `not-leader` at the seal, at a load of 600, and was not diagnosed. `keyferry update` failed beside a silent name server, and was not tried again after `status` was mended.

## What the fixes cost

`drill wave --scale 0.004 --seed 61873` ran alternately on an idle machine of 32 cores. We allowed each run 100 s, which was too little, and two of 0.5.0's three were cut off.
So this shows no large cost, and no more than that. No finished run had a miss or a violation.

| | 6f6d00aa | a93a3cae |
| --- | ---: | --- |
| Servers' time, s | 284 | 267, 268, 263 |
| Lookups' p99, ms | 9.7 | 8.8, 8.7, 8.4 |
| Updates' p99, s | 1.70 | 1.74, 1.77, 1.79 |
| The move, s | 47.4 | 47.5, 47.9, 47.8 |
| The wave, s | 4.9 | 4.6, 3.9, 3.9 |

## Checks that are owed

| Wanted | Run, over several commits |
| --- | --- |
| 200,000 fresh seeds of the search for dishonest logs | About 45,000 |
| 20,000 plain seeds of the simulation | About 2,000 |
| 1,000 with every kind of fault | About 500 |

The last two one-line fixes, 57b82ff5 and 52b9899b, have had no second reader. Witnesses 350 ms away have been tried only in the simulation.
About twenty of the outside scripts set up a cluster in a way that witnesses have outdated: they stop or restart a log's only witness. [The outside check](an-outside-check-of-witnesses-and-the-roll.md) and the entries above name them.
Most pass once they leave the witness running, or vouch. The one that restores a whole trial cluster and runs `up` still forks it, as the manual says it will.

## What we would do differently

Eight lines of work, with their seeds and clusters, on 32 cores kept the load between 100 and 600. Most timings of that day are therefore rough, and the counts of seeds fell short.
Every review found faults, and so did the review of the reviewers' fixes, so the safety code should get another new tester before anything is built on it.
Two changes broke a rolling upgrade with no ordinary test noticing. Run `make test-upgrade` after any change to a call between nodes.
