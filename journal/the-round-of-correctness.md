# The round of correctness

This round began at 0.6.0 (3c32d5c0), and has four parts. **Two count so far.** An attempt before them was cut off before it handed anything in, and by the round's rules does not count.
CI refused the first part for [one flaky test](bugs/tests-asked-the-real-name-server.md), so its commits land with the second.
[bugs/](bugs/) has each bug's entry, and [the known issues](../README.md#known-issues) describe those that are open.

## The 181 cases

One run of 165 scripts on 77cd2266 passed 151. It left out those under `load`, and a few cases have no script.

| Case | State |
| --- | --- |
| edge/02, quorum/02 and 07, upgrade/03 and 06, vault/01 and 16 | A fix has outdated the script, and an [adapted](#tests) one passes. |
| admitted/05 and 10, leads/15 | They add a log while no node runs, which now needs `--nodes-down`. With it, and the changes below, they pass. Nobody has checked that change. |
| upgrade/02, 07 | They roll straight from 0.5.0. Two tries at adapting the first failed in their set-up. |
| upgrade/01 | Fails. It mixes in servers of 0.5.0, and is now a step in the changelog. |
| quorum/11 | Fails. The fix let a closed log confirm updates, and was undone. `init` can now take the witnesses back. |
| edge/15 | Passes. It is closed only for tokens with the new scope `tickets`, which phones of 0.6.0 cannot use. |
| pages/03 | Passes. Updates still stop for about a minute. |
| serving/05 | Passes, at [six times a search's cost](bugs/one-logs-hung-disk-froze-the-server.md) on a server that gives a log its own disk. |

The earlier releases' scripts last ran on addf7037, where 100 passed, none failed, and 11 failed in their set-up. All 11 have since passed as adapted, though not on the latest code. `collapse` has not run.

## The K numbers

| State | Numbers |
| --- | --- |
| Fixed | K3, K5 to K7, K12 to K14, K16 to K18, K20 to K22, K25, K39, K45, K49, K52, K56, K66, K74 |
| Partly fixed | K1, K2, K4, K9, K15, K19, K36, K38, K40, K43, K44, K58, K59, K61, K67, K69 to K71, K76 |
| Did not reproduce | K24, in 30 simulated timings, and K62, in one roll on two cores |
| Argued to have no fix | K42 and K55, which have expected failures, and [K26 and K60](leads-about-consensus.md) |
| Open, with no attempt of their own | K8, K10, K11, K27 to K35, K37, K41, K63 to K65, K68, K72, K73 |

K58's fix leaves out an app that dies before `Update` has stored its call. The manual says so, which narrows a promise, and sends such apps to `Replace`.

These entries settle most leads of their areas: [phones](bugs/the-phones-leads.md), [recovery and backups](bugs/leads-of-recovery-and-backups.md), [erasure and publishing](bugs/the-leads-of-erasure-and-publishing.md) and [consensus](leads-about-consensus.md).
[Those on edges](leads-on-edges.md) were mostly only read. **Nobody has taken up those on commands and disks.**

## What testers found in the fixes

Every tester was a model that had not written the code. **Most of their finds were faults of our own fixes,** so no fix should count before its second tester.

In the first part ten testers made 37 finds. One is open: an unused log cannot go while the old one cannot save. `unlanded/claims.patch` passes a test for that, and has had no other check. In the second, eight made 35.

| Subject | Finds | Still open |
| --- | --- | --- |
| The core, with a recorded history | 3 | Names that do not resolve pass for stopped nodes, except in `init` and `rotate` |
| Clients and connectors | 5 | None |
| The operator's tools and upgrades | 7 | None |
| The fixes to erasure | 4 | None |
| The fixes to phones | 5 | A first update after a proven absence has no base |
| The fixes to recovery | 2 | A failed erasure may miss a copy that a move made meanwhile. `backup check` fails after `recover --lost` of a sealed log. |
| The fixes to consensus | 5 | A paused replacement, beside a sequencer with old files |
| The repairs of those fixes | 4 | A save of the very same bytes during a sparing erasure; two needless conflicts |

The recorded history of the second part had 530,000 calls in nine runs, with edges, reshardings, moves, erasures, four kinds of recovery and clones at one address. It showed no fork, lost update, stale value or erased value.
It ran on a8283124, before that part's fixes, and had no upgrades or wrong clocks.

Its four short runs were repeated on 167824b1. All four first failed on one rule, since the recorder erases absent labels, which now needs `--including-unknown`.
With that flag and fresh seeds, 171,510 calls under 69 faults gave no violation. Nobody else has checked that change.

**One of 120 fresh seeds of the whole simulation fails on 167824b1, and is not diagnosed.** In `TestSourceSeeds/41000092`, a label has a later value than a restored source, with no visible error.
Our guess is a row that was read before the restore and delivered after it. It failed 44 of 44 times with `GOMAXPROCS=1`, and passed once without, so that test's schedule seems to depend on the setting.
`TestBackupSeeds` also fails if several processes run one seed at once, since seeded randomness gives their temporary files the same names. Both should be mended first.

These leads of the testers are unsettled:

- **Guards:** a `migrate start` that dies after its claim leaves a log that cannot be removed. An unsigned notice blocks `vouch`. A restarted sequencer forgets that a closure was outvoted. An unreadable `seen/` counts as empty. A witness that is cloned at one address may never be seated.
- **Disks:** an unreadable last page of a journal looks like a torn tail, and one of `erasures-1` may spoil later lines. Nobody has tried a crash within `dropOutside`.
- **Recovery:** after a cancellation, the only `--head` that is printed ready to paste is the stale fill's, and it loses later updates. A trial `recover` of a restored cluster dropped a later update unasked. The phone was told in both.
- **Phones:** after a lossless recovery on starved cores, two got `CaveatUnproven`, perhaps from the archive's limit of 2 s.
- **Erasure:** a scenario with 100 commands at once timed out on overloaded cores.
- **Consensus:** the log's time still leaps if only fast clocks answer. At a distance, a restarting sequencer may never try its longest survey.

## Tests

Put back: T1 to T3, T10, T14, T15, T17, part of T8 and T11, and the workarounds of T16. CI rolls from 0.6.0, and tests buckets. The first part's weaker tests of recovery and purging are restored too.
[A second reader](a-second-reading-of-the-eased-tests.md) judged the rest. T4, T9, T13 and the fleet's eight partitions stay weaker.
The fixes of recovery were [taken out 65 times](bugs/recoverys-tests-without-their-fixes.md). Five went unnoticed, and are now caught.
The simulation now has backups, the account service and lasting faults of links. One suite of the client's contract runs in Go, Node, a browser and a JVM.

Three tests became weaker in the second part, by their second readers' account. The update model's reference has two looser rules and one stricter. The slow archive's test lets a first call with no deadline be refused.
The backup's test of a sealed log no longer has replicas that refuse every call.

| Adapted script | Change | A second reader |
| --- | --- | --- |
| quorum/07, upgrade/03 and 06 | They roll from 0.5.0 by way of 0.6.0. | As strict. Nobody has checked upgrade/06. |
| quorum/02 | It deletes the folder's record of heads before its false vouch. | As strict |
| edge/02 | Each probe has its own token. | As strict |
| admitted/05, vault/01 and 16 | `erase` gets `--sparing-later`, or `--including-unknown`. | As strict. Nobody has checked vault/16. |
| Eight under `forks` | The copied cluster gets `up --vouch`. | As strict |
| rescue/01, 08 and 09, leads/15, vault/13 and 18 | They get past a new refusal, to their real check. | As strict. One pass of vault/18 may miss its race. |
| vault/14 | The original passes because its forged root is malformed. The copy reaches the real check. | Wrote it |
| edge/11, serving/01 | The originals passed too early. | Stricter |

## What the fixes cost together

`keyferry-fleet drill wave --scale 0.004 --seed 71593 --check-share 0.2` ran alternately on an idle machine of 32 cores. No run had a miss or a wrong answer.

| | 0.6.0 | 77cd2266 |
| --- | --- | --- |
| The servers' processor time, in s | 309, 271, 273 | 272, 282, 276 |
| Lookups' p99, in ms | 11.4, 9.7, 9.7 | 9.9, 10.0, 9.7 |
| Updates' p99, in s | 1.82, 1.77, 1.85 | 1.82, 1.74, 1.82 |
| The move, in s | 47.3, 47.7, 47.5 | 47.6, 48.0, 48.1 |
| Closing the wave, in s | 6.3, 2.9, 2.9 | 4.0, 3.0, 3.5 |

The first run had no warm-up. Three runs cannot rule out a cost of 2%, and 800 lookups a second say nothing of a server near its capacity. Each bug's entry has its own cost, which is mostly argued and not timed.

## Still to do

Guards, disks, edges and load had little work in the second part, and should come first in the next.
No tester has tried the last fixes: those for edges, K15, a witness that leaves, an owner's ticket, and the last repair of the sparing erasure. The hung disk's fix had no review.
The large runs of fresh seeds, the overload drill, `make test` on two cores and a comparison of the manual with the promises have not run. The JavaScript package is within 6 kB of its test's limit.

## What we would do differently

Land each small fix at once. In the attempt that was cut off, four large changes were all unlanded. Since then each has gone to a tester within the hour.
A failure that goes away is not fixed: one test passed on 30 seeds and failed again after an unrelated change, and its logs then showed the cause at once.

Run a fault test on more seeds than it has. One passed its four for a whole release, and failed on a fifth of 120.
