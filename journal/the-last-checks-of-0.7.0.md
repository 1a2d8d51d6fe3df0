# The last checks of 0.7.0

This entry says what was checked on which commit, and lists the round's missed targets, weaker promises and changed tests in one place.
Only CI, the full size and some timings ran on the last code. The other checks needed the same 32 cores, so they ran while the last changes were being made.

## What ran

| Check | Commit | Result |
| --- | --- | --- |
| [The promises](promises-of-0.7.0.md), on real processes under faults | Up to f49b7343, and most on earlier ones | No wrong answer, loss or fork in 3.2 million calls and 1,005 faults |
| A roll from 0.6.1 in a move, with its phones and edges | The same | Holds in four rolls |
| [The outside cases](the-outside-cases-on-0.7.0.md) | d549fd60, and all but ten on 82f57973 | 303 of 307 pass, with adapted set-ups. One is a known issue, and three are outdated. |
| 100,000 seeds of the search for dishonest logs, from 100,000,000 | d549fd60 | **Three of 200 batches failed.** One [was a bug in the client](bugs/a-recovery-waited-for-a-cancelled-report.md), and two [a wrong rule](bugs/a-lost-rewrite-passed-for-a-false-alarm.md). Both are mended, and 6,000 later seeds pass. |
| 3,000 seeds of `TestSeeds`, from 100,100,000 | 2d2a73ac | Pass |
| Seeds of every simulation, from 100,300,000 | c5f059ca | **201 of the 1,000 that we wanted,** and all pass. One takes 90 s, so the rest would have taken 20 core-hours. |
| The planted bugs | 4cec5b23 | All 16 of the simulation and 52 of the client are caught. A stale trail and a missing acknowledgement show at seed 0, and an uncommitted signature at 12. |
| [The full size](a-clean-run-at-full-size.md), and [500 machines](a-run-on-a-thousand-machines.md) | 874ae8a1 and 09320ac9 | See those entries. |
| [Timings](figures-of-0.7.0.md) against 0.6.1 and the first working version | See that entry | |
| [A stranger follows the manual](a-stranger-follows-the-manual.md) | 0b376129 | Every procedure finished, but fifteen places misled. They are mended, and nobody new has read them. |

CI ran whole twice. On 024af3c8 one seed of [one test](the-review-of-the-fence-and-its-writes.md#a-seed-that-raced-nothing) failed. On b8b84313, 513 of 514 jobs passed in 37.5 minutes.
The other was the test of the packages, whose program did not name its commit when Go was set up with `-buildvcs=false`. That job passes on caccfea5, after which only documents changed.

The README's two commands passed in a fresh clone of 024af3c8 on two cores, where `make check` took under seven minutes. **The whole of `make test` has not run on two cores in this round.**

## Missed targets

| Target | Reached | The bottleneck |
| --- | --- | --- |
| A clean story on 128 cores, with 65 busy | 268 cores, with 115 busy | [A lookup costs eight times its floor,](where-the-time-goes.md#what-stands-in-the-way) half of it in packets, and each old lookup server must mirror 17 GB. |
| A lookup p99 of 50 ms there; every final head in 10 s; 6 kB late in a move | 61 ms; 12.5 s; 6.6 kB | A bare exchange takes 40 ms. One slow generator set the second. A moved label needs both logs' proofs. |
| A p99 of 60 ms on 1,000 machines | 131 ms outside faults and stalls, on 500 | [A range's holders fill up together.](a-run-on-a-thousand-machines.md#what-we-had-feared-and-what-happened) |
| 75 kB and half the time for a sleeper | 93 kB, and 0.9 of the time | [Four requests for each, and cold history](the-limit-of-the-wave.md) |
| Half the time for a moved label | 0.85 of it | [No part stands out.](what-a-moved-label-costs.md) |
| 200,000 lookups a second from a grown log, at a quarter of 0.6.1's cost | Nine tenths of the rate on an eighth, at 0.44 of the cost | [Misses of trails, and their packets](an-eighth-with-trails.md). The whole grown log has not run. |
| One store, and no mirror | Both remain | [Trails cost 1.4 to 1.7 times the mirror](mirror-against-trails.md), measured before caches were filled. |
| An erasure costs what it erases | Not begun | It still rewrites about the whole store. |
| Every strike of the overload drill | [25 of 41 fail](the-drill-on-the-workers.md), and 16 were not run | Reading and refusing a flood takes the time of those who are served. A released backlog recovers more slowly than in 0.6.1. |
| No failed lookup when a server dies | Met with a third idle, and not with a fifth | [Not reproduced](a-tenth-too-little.md). Two fixes lost. |
| Admission in half the lines | About the same | Ten classes remain, and monitoring has gained a gate. |
| A sync's p99 of 250 ms | Over twice that | It waits for the slowest of all its labels' holders. |
| The other ratios for one core | [0.64 to 0.85](figures-of-0.7.0.md#the-targets-for-one-core), for 0.5 or 0.6 | Not profiled again. Earlier profiles were flat, with [half in packets](packets-cost-as-much-as-searches.md). |
| Regions no worse than in 0.6.1 | [Up to 1% of searches leave their region at rest.](figures-of-0.7.0.md#three-regions) | Not traced |
| CI in 22 minutes | 28 to 37, by the machine | The 300 seeds are half of the computing. Of a seed's 94 s, 19% parses JSON, 13% is the simulator's polling of channels, and 11% checks signatures. |
| Named operators, a record of their steps, and `apply` | Not begun | They could not have been finished wholly. |

## Promises that became weaker

Each bought the end of a wrong answer or a loss, but for the last three.

- A move pauses for a server that has been silent for two minutes, until it returns or is declared off.
- In a move across regions, a lookup's p99 is one round trip.
- An erased value stays in a backup for 7 to 14 days.
- With one or two witnesses, a witness's restart stops updates until an operator vouches.
- An identity provider's keys lapse after an hour, so a longer outage of the provider stops lookups.
- Retirement waits for a window and for 90% of the devices.
- `Update` is gone, and [the changelog](../CHANGELOG.md#breaking-changes-in-070) lists the flags that scripts must add.
- Only 0.6.1 rolls to this release, and its sequencers cannot go back afterwards.
- A lookup through an edge waits 1 to 2 ms longer, since edges space their packets.
- Monitoring can be told to come back later by a cluster that is slow and not full.

## Tests that changed

New tests, and edits that only follow a renamed call or message, are left out.

| Kind | Commits |
| --- | --- |
| Simulated and scripted operators take the new steps: they name a backup's head, vouch, declare servers and logs off, repeat erasures, and override the brake. | 7f24ba69, da8a998e, 1e6f8f21, d9b3be56, a1834bd9, 98c89917, d6bbc37b, 91d6cfa0, 38be0711, 9db0d21e, e5769b8d |
| Apps keep their own bases, since `Update` is gone. | 305c6f5a, a8ca5f29, bc2f5e94, 1f31f0e8 |
| Tests that asked the impossible were replaced: a thawed server, a false vouch, a replaced replica and a log that retired unread. | 63dd76db, 25b293e1, 02f99791, bac6e231 |
| Two failing seeds were the tests' fault. | 1a1c0cd6, and `TestRecoverySeeds`' operator above |
| Backups are held to the new retention, and sequencers roll back only while one is old. | 49441e2f, 4168b1da |
| The old gate's tests gave way to the workers'. Four were loosened, and restored. | dee2ce02, e3a7dff0, f4cee5c6 |
| The overload drill has a new gauge of capacity. | 0a9fc8a5, 1dc379a5 |
| Tests of a move have a mover that reports. | e9013fbc, 47580155 |
| A fault or its timing changed. The test of a failed cell has a milder fault, and is still expected to fail. | 37fa325e, aa7c94ef, d171607e, 534b6646, 871077f8, 8402223e, f81f5028, 750c4ecd, a93e42dc |
| The drill's generators share their sleepers, and may leave syncs to a few shards. The full size has leases of 30 s in place of 6. | [The wave](the-limit-of-the-wave.md), e809b6f5 |
| The status page's test lost two figures that the page no longer computes. A check of the pin was moved, and then restored. | b2990e41, 3e5b7f0b, 250d2abd |
| A rule of the search for dishonest logs was wrong. | efe05286 |

## The packages

`make release` is a script over `go build`, `tar`, `dpkg-deb` and `npm pack`. A release tool would have added a large dependency and its own configuration, for four archives and two packages.
It builds from a clone, so the commit that a program names is all of its source. The package restarts nothing, since a cluster must roll in order.
CI installs the package under another root, and runs the demo from there. No test has started its systemd units, and the archives for macOS and arm64 were only built.
