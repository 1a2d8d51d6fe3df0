# Where the work stands

[The round of growth](the-round-of-growth.md) has the present state. This page describes the round that led to 0.6.0.

This round began at 0.5.0 (6f6d00aa), had four parts, and ends with 0.6.0. [The known issues](../docs/known-issues.md) list the open bugs, and [performance](../docs/performance.md) has each target beside its figure.
**The story has ended by itself at [a quarter of its size](a-quarter-of-the-story.md), and never at full size.** The grown log misses its lookups' target by far, and the overload drill failed 6 of its 54 strikes.

## Done

| Area | State | Entry |
| --- | --- | --- |
| Forks by a restore, a clone or a repeated first start | Fixed and reviewed | [Reservations](reserving-heads.md), [incarnations](incarnations.md), [the voucher](a-voucher-for-the-first-start.md) |
| Erased values that came back | Fixed and reviewed | [Erasures](erasures-outlast-the-folder.md) |
| The phone's repeats, flags, seals and monitoring | Fixed and reviewed. Four other issues are stated limits, and not fixed. | [The review](a-review-of-what-a-phone-checks.md) |
| Three slow clocks | A stated assumption, after one attempt | [The clock that leases need](the-clock-that-leases-need.md) |
| Lookup servers on the new store, for every log | In use, and checked on real processes. `present` and `past` are deleted. | [Files](lookup-servers-keep-files.md), [earlier values](lookup-servers-lack-nothing.md), [sharing](shared-lookup-servers.md) |
| The edge | Shipped and reviewed. The fleet uses it. | [The edge](edge.md) |
| Publishing, `diff`, a phone's expectations and the outbox example | Shipped. All but `diff` and the example are reviewed. | [Revisions](where-a-revision-lives.md), [expected values](expected-values.md) |
| A forgery that the draft's own monitoring misses | Fixed in the client, and reviewed | [Second readings](second-readings-of-pages-descents-and-lanes.md) |
| The collapse of 0.5.0, starved monitoring, and a collapse of voters that gather | Each is bounded. Four strikes of the overload drill are not mended. | [Bounded calls](bounded-calls.md), [a floor](a-floor-for-bulk-work.md), [the grown log](an-eighth-of-the-grown-log.md) |
| Voters on the new store | In use, reviewed, and converted once at full size. Their slowness with little cache has one cause mended. | [Pages](voters-keep-pages.md), [little cache](voters-short-of-cache.md) |
| Resharding in service | Built and reviewed. A cell has no vote on a partition that is moving. | [Resharding](resharding-in-service.md) |
| Speed | Piped lookups, owners' descents and moved contacts meet their targets. Plain HTTPS, syncs, sleepers, moved labels and the generator miss theirs. | [Descents](descents.md), [lookups](the-reader-answers.md), [sleepers](a-wave-on-servers-that-gather.md), [the mover](a-cheaper-mover.md) |
| Regions | Built, but for a quick seal, which we [removed](padding-in-runs.md) because it admitted a fork. The drill misses three more targets, on crowded cores. | [Regions](regions.md), [distance](distance.md) |
| Backups, to a folder or a bucket | Shipped and reviewed. They are in neither the simulation nor the faults drill, and CI does not test buckets. | [Backups](backups.md) |
| The status page, the slow log, a sync that yields, and tokens for latest values | Shipped | [Troubles](one-list-of-troubles.md), [slow requests](slow-requests.md) |

Not built: signing in an HSM, heads that fit a QR code, and a drill that starts late in the move.

## What to mend first

1. **The two erased values that stay on a disk after a crash.** They are the first rows of the known issues, and [each needs a change of format](bugs/seven-leads-found-by-reading.md).
2. **The false `Reverted` under `lookup-latest`.** One outside run met it 48 times.
3. **One finding of the outside check that was only inferred.** [Fifteen updates replaced a version that the app had not merged](an-outside-check-of-backups-and-regions.md). The tester blamed its own app, and changed that.
4. **Replaced machines that stop their replacements.** For the voter that was cut off while joining, it should be enough to check the address on each attempt.
5. **Resharding beside a repair.** `init` could refuse it. Letting the old holder vote would be the real fix.
6. **The five seconds of refusals at a seal,** and the overload drill's four strikes.
7. **A replica's lookups, which cost 11 to 36% more than in 0.5.0.**
8. **More seeds.** On the last day a shifted schedule made two of CI's 300 fail. One was [a repair that hung](bugs/a-gain-hid-earlier-epochs-from-a-repair.md). For [the other](bugs/a-false-vouch-lost-an-erasure.md) we changed the model and the manual, and not the product.

## Leads, with no test yet

- A volume that is mounted over a running replica's second folder is refused only at its next start. Emptying the data folder and also removing `overflow` abandons that folder.
- A server of 0.5.0 ignores `lookup-latest` in a token that also has `owner`.
- `init`, `rotate`, `recover`, `vouch`, `reseed` and `backup` still take silent nodes as no objection to an outdated folder. On starved cores that could fail `TestAFolderThatMissedAChangeTakesNoLastingStep`.
- By reading, monitoring's limit in `cell/intake.go` takes over a minute to recover, and a full peer refuses a proof that another keeper could take.
- `make test-upgrade` failed twice on two starved cores, once for a reason that was lost.
- `bench edge` failed in two of eight runs on a crowded machine, and one regions drill had 63 closed connections. A run of labels with 3,550 versions missed 23% of its lookups there. None is explained.
- One faults drill ended with `not-leader` at the seal, at a load of 600. `keyferry update` failed beside a silent name server, and was not tried again after `status` was mended.
- A publisher or viewer whose certificate was dropped reports that the nodes are down.

## Checks

| Wanted | Run |
| --- | --- |
| 200,000 fresh seeds of the search for dishonest logs | **38,000** on the final code, and about 218,000 on earlier commits. The next fresh seed is 11,600,000. |
| 50,000 plain seeds of the simulation | **15,580** on the final code. The next is 40,100,000. |
| 1,000 with every kind of fault | **Only CI's 300** on the final code, and about 850 fresh ones on earlier commits |
| The promises, checked from outside | [On the final code](an-outside-check-of-backups-and-regions.md), but for edges, auditors, resharding, rotation and lost writes |
| The outside cases | [119 of 123](the-outside-cases-and-weakened-tests.md), an hour before the final code. Those of the collapse were not run. |
| `make test` in under 300 s on 32 cores | **362 s.** We [chose fewer clusters at once](test-schedule.md) over speed. |
| `make test` on two cores | **No whole run has passed.** The one try failed two tests, which have since been mended. |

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

## What we would do differently

Eight lines of work, with their seeds and clusters, on 32 cores kept the load between 100 and 600. Most timings are therefore rough, and the counts of seeds fell short.
We changed the store, the servers and the generator within one hour, while the overload drill was close to passing. The store and the generator each broke it in a new way. Passing it first on a fixed commit might have allowed the run at full size.
Nearly every review found faults, so the reviewers' own fixes need readers too. Run `make test-upgrade` after any change to a call between nodes, since no ordinary test notices a broken roll.
A short run at full size, for 95 core-hours, found a race that no local test had. We should have made one as soon as the store landed. Watch a run's preparation as closely as its load: one of ours lay failed for four minutes.
We spent the third part's machines as if the fourth would have a budget of its own. It had only what was left, so neither last run could be at full size.
