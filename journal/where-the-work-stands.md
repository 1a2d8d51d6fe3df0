# Where the work stands

This round began at 0.5.0 (6f6d00aa), and has four parts. Three are over. The README lists the open bugs.
**The story has not run to its end at full size.** [On 127 cores](the-story-on-127-cores.md) the lookup servers filled half way through the move, and a wave closed a thirteenth as fast as it must. The overload drill fails 4 of its 54 strikes.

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
| A forgery that the draft's own monitoring misses | Fixed in the client, and reviewed | [Second readings](second-readings-of-pages-descents-and-lanes.md) |
| Voters on the new store | In use, reviewed, and converted once at full size. `prefix` and `labels` are deleted. **With little page cache they move labels at under half the old pace.** | [Pages](voters-keep-pages.md), [converting](converting-the-voters.md) |
| Resharding in service | Built and reviewed. Its p99 is not shown, and a damaged partition still takes its server out. | [Resharding](resharding-in-service.md) |
| Speed | Owners' descents and moved contacts meet their targets when warm. Lookups, syncs, sleepers, moved labels and the generator miss theirs. None was timed on an idle machine. | [Descents](descents.md), [lookups](the-reader-answers.md), [sleepers](one-request-of-the-new-log.md), [the mover](a-cheaper-mover.md) |
| The grown log | Its builder, spec and drills are written, and rehearsed at a small size. | [Building it](building-the-grown-log.md) |
| Regions | Placing, routing, `status` and the drill, with no review. Time-outs by round trip, the padded seal and replacing a region are not built. | [Regions](regions.md) |
| Cheaper runs | One script, and a merged report. It cannot go on from built files, and a start late in the move is only designed. | [A run that is hard to lose](a-run-that-is-hard-to-lose.md) |

## Next, in order

1. Settle the first three leads below, which concern erased values.
2. Make a run harder to lose. Three of our five starts failed before their load had run a minute. Let `run.sh` go on from built files, and let `past.Archive` ask another cell when a replica is repairing.
3. Run the grown log, with `deploy/fleet/grown.toml`. A replica needs about 30 GB over two volumes, and a fresh `KEYFERRY_OVERFLOW`. Its voters will have far less page cache than pages, which was slow both
   [at full size](the-story-on-127-cores.md) and [in a benchmark](a-lookup-server-that-fits.md). A repair on one core took 54 s for each partition of 900,000 versions, so a lost machine may not be back within the run.
4. Run the story with more lookup servers, which 160 cores allow, and more memory for voters. Before that, serve edges' tops ahead of lookups, let monitoring keep its usual rate, and stop holding a move for servers that holding cannot relieve.
5. Make `drill overload` pass on three seeds. [Its whole run](a-surge-of-every-kind.md) came before the voters' new store. Its restart of lookup servers and two faults of the faults drill are [still weaker](a-second-reading-of-the-new-store.md) than they were.
6. The rest of regions, then backups, the status page and the manual. `make test` takes 331 s, and should take under 300.

## Leads, with no test yet

Each needs a fix, or a test and a row in the README.

- An early form of the resharding test left an erased value on some disk at one seed. That form could revive a removed replica, but nobody traced it.
- No erasure reaches a replica's second folder once its link has gone, or files that a volume was later mounted over. The manual only warns of it.
- `fsck` and `recover` do not check the second folder's mark of its owner.
- A replica's free room adds both volumes, so its alert can miss a full first one.
- `fsck` and `recover` of an unconverted folder need a `TMPDIR` as large as that, which the chart's pods lack.
- A folder of 0.5.0 with no partition files gets no check for room before its conversion. The refusal for room changes some file, though the manual says that it does not.
- A seal checks for full disks once, and then waits in a way that skips full servers.
- `migrate start --dry-run` overstates the growth of a lookup server that has two folders.
- `drill growth` showed 17 and 127 bytes of memory for each further version, and so no flat heap. A run of labels with 3,550 versions missed 23% of its lookups, on a crowded machine.
- `bench edge` failed in two of eight runs on a crowded machine, and one regions drill had 63 closed connections. Neither is explained.
- No test covers the gateway's calls of `CheckRespite`, or the wiring of the fence's ceiling. `kt/gather.go` has had only its author's reading.

One faults drill in the first part ended with `not-leader` at the seal, at a load of 600, and was not diagnosed. `keyferry update` failed beside a silent name server, and was not tried again after `status` was mended.

## What the lookup servers' redesign cost at a small size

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
| 200,000 fresh seeds of the search for dishonest logs | About 134,000 | 11,300,000 |
| 20,000 plain seeds of the simulation | About 6,400 | 21,500,000 |
| 1,000 with every kind of fault | About 765 | |

Nearly all of those simulations ran before the new store. Witnesses 350 ms away have been tried only in the simulation, and `make test` has not been run on two cores.

The outside scripts have not been run as a whole since the first part. About twenty stop or restart a log's only witness, which reservations have outdated. [The outside check](an-outside-check-of-witnesses-and-the-roll.md) names them.
Most pass once they leave the witness running, or vouch. The one that restores a whole trial cluster and runs `up` still forks it, as the manual says it will.
Three more name `old-lookup-1`, which `up` no longer starts, and those that fill a lookup server's memory are outdated too.

## What we would do differently

Eight lines of work, with their seeds and clusters, on 32 cores kept the load between 100 and 600. Most timings are therefore rough, and the counts of seeds fell short.
We changed the store, the servers and the generator within one hour, while the overload drill was close to passing. The store and the generator each broke it in a new way. Passing it first on a fixed commit might have allowed the run at full size.
Nearly every review found faults, so the reviewers' own fixes need readers too. Run `make test-upgrade` after any change to a call between nodes, since no ordinary test notices a broken roll.
A short run at full size, for 95 core-hours, found a race that no local test had. We should have made one as soon as the store landed. Watch a run's preparation as closely as its load: one of ours lay failed for four minutes.
