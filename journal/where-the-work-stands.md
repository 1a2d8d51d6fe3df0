# Where the work stands

This round began at 0.5.0 (6f6d00aa), and has four parts. Two are over. The README lists the open bugs.
**The overload drill still fails, so the story has not been run at full size.** No run has been made on separate machines since 0.5.0.

## Done

| Area | State | Entry |
| --- | --- | --- |
| Forks by a restore, a clone or a repeated first start | Fixed and reviewed | [Reservations](reserving-heads.md), [incarnations](incarnations.md), [the voucher](a-voucher-for-the-first-start.md) |
| Erased values that came back | Fixed and reviewed | [Erasures](erasures-outlast-the-folder.md) |
| The phone's repeats, flags, seals and monitoring | Fixed and reviewed. Four other issues are stated limits, and not fixed. | [The review](a-review-of-what-a-phone-checks.md) |
| Three slow clocks | A stated assumption, after one attempt | [The clock that leases need](the-clock-that-leases-need.md) |
| The links of the collapse, and five more causes of overload | Each is bounded. Most strikes have passed singly. | [Bounded calls](bounded-calls.md), [usual rates](the-usual-rate-goes-first.md), [a crowd of owners](a-crowd-of-owners.md) |
| Lookup servers on the new store, for every log | In use, and checked on real processes. `present` and `past` are deleted. | [Files](lookup-servers-keep-files.md), [earlier values](lookup-servers-lack-nothing.md), [sharing](shared-lookup-servers.md) |
| The edge | Shipped and reviewed. The fleet uses it. | [The edge](edge.md) |
| Publishing, `diff`, a phone's expectations and the outbox example | Shipped. All but `diff` and the example are reviewed. | [Revisions](where-a-revision-lives.md), [expected values](expected-values.md) |
| Cheaper runs | One script, and a merged report. A start late in the move is only designed, and the generator is no cheaper. | [A run that is hard to lose](a-run-that-is-hard-to-lose.md) |

## Next, in order

1. Close the first known issue, an erasure before a log's first published row, and the first three leads below. They can give a wrong answer or lose data, so no speed work may land before them.
2. Make `drill overload` pass. [Its latest runs](a-crowd-of-owners.md) fail `release`, `owners`, `veterans` and `monitors+owners` in the move. All its strikes have never run together.
   With the edge inside it, the generator no longer fits six cores, so give it ten quiet ones. The gauged shares vary by a third, which can decide a strike. Veterans probably need the owners' descent in a live log.
3. Run the story at full size, with `deploy/fleet/155.toml` and `run.sh`, after `small.toml` on a quiet machine. **That spec fits the disks only by [extrapolation](lookup-servers-lack-nothing.md),**
   with 25 GB of tmpfs and a second volume on each lookup server, and it leaves them little page cache. **On 128 cores the lookup servers' files do not fit.**
4. Restore the [seven tests and drills that became weaker](a-second-reading-of-the-new-store.md).
5. Speed. A search in a young log in a move costs 29 to 38 µs, against 20 in 0.5.0, and an applied leaf two to four times as much. An edge halves a server's time for a lookup, but raises the total.
6. Voters on the new store, which must keep each label's published revision. Then resharding, the grown log's builder, and regions.

## Found by reading, with no test yet

Each needs a fix, or a test and a row in the README.

- A server's respite also refuses monitoring that a peer has already admitted.
- Replicas map their files without `MADV_RANDOM`. With short memory and a read-ahead of 8 MB, one search read 44 MB in a benchmark.

One faults drill in the first part ended with `not-leader` at the seal, at a load of 600, and was not diagnosed. `keyferry update` failed beside a silent name server, and was not tried again after `status` was mended.

## What the redesign costs at a small size

`drill wave --scale 0.004 --seed 48219 --check-share 0.2` ran alternately on an idle machine of 32 cores. Each commit ran its own generator and its default cluster, so the newer has
three shared lookup servers in place of six, and its edge answers for the seal. The servers' times leave the edge out. No run had a miss or a violation.

| | 6f6d00aa | d3b8ae8e |
| --- | --- | --- |
| Servers' time, s | 297, 253, 263 | 246, 267, 262 |
| Lookups' p99, ms | 10.0, 7.7, 8.1 | 7.3, 8.1, 7.9 |
| Updates' p99, s | 1.84, 1.82, 1.85 | 1.77, 1.74, 1.88 |
| Monitoring's p99, s | 1.46, 1.06, 1.08 | 0.14, 1.28, 0.12 |
| The move, s | 52.4, 47.5, 47.9 | 47.8, 47.4, 47.7 |
| The wave, s | 4.2, 4.4, 3.4 | 3.0, 4.3, 2.6 |
| Servers' time for a sleeper, ms | 5.4, 4.9, 4.6 | 2.9, 3.2, 2.8 |
| Bytes for a sleeper, kB | 82, 89, 88 | 92, 91, 90 |
| Reads that reached a voter | Not counted | 0, 0, 0 |
| The whole drill, with its preparation, s | 93, 88, 86 | 102, 103, 100 |

Single runs on a crowded machine had a sleeper dearer on the new store than on the old, at 5.8 ms against 4.2. So the gain may all be the edge's. We did not measure the two apart.

## What the first part's fixes cost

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

| Wanted | Run, over many commits | Next fresh seed |
| --- | --- | ---: |
| 200,000 fresh seeds of the search for dishonest logs | About 128,000 | 11,284,000 |
| 20,000 plain seeds of the simulation | About 6,000 | 21,300,000 |
| 1,000 with every kind of fault | About 765 | |

Nearly all of those simulations ran before the new store. Witnesses 350 ms away have been tried only in the simulation, and `make test` has not been run on two cores.

The outside scripts have not been run as a whole since the first part. About twenty stop or restart a log's only witness, which reservations have outdated. [The outside check](an-outside-check-of-witnesses-and-the-roll.md) names them.
Most pass once they leave the witness running, or vouch. The one that restores a whole trial cluster and runs `up` still forks it, as the manual says it will.
Three more name `old-lookup-1`, which `up` no longer starts, and those that fill a lookup server's memory are outdated too.

## What we would do differently

Eight lines of work, with their seeds and clusters, on 32 cores kept the load between 100 and 600. Most timings are therefore rough, and the counts of seeds fell short.
We changed the store, the servers and the generator within one hour, while the overload drill was close to passing. The store and the generator each broke it in a new way. Passing it first on a fixed commit might have allowed the run at full size.
Nearly every review found faults, so the reviewers' own fixes need readers too. Run `make test-upgrade` after any change to a call between nodes, since no ordinary test notices a broken roll.
