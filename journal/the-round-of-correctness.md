# The round of correctness

[The round of growth](the-round-of-growth.md) has the present state.

This round began at 0.6.0 (3c32d5c0), and has four parts. **All four are done.** An attempt before them was cut off before it handed anything in, and by the round's rules does not count.
CI refused the first part for [one flaky test](bugs/tests-asked-the-real-name-server.md), so its commits landed with the second.
[bugs/](bugs/) has each bug's entry, and [the known issues](../docs/known-issues.md) describe those that are open.

## The 181 cases

One run of 283 scripts on 08d834b1, late in the fourth part, passed 281. It had the earlier releases' cases, left out `load` and `collapse`, and used 27 [adapted](#tests) scripts. A few cases have no script.

| Case | State |
| --- | --- |
| load/03 | [Mended](bugs/a-hint-of-the-seal-doubled-lookups.md), and passed three runs. The old code passed one of two that day. The other six under `load` passed in the third part. |
| load/01 | Passes, and [so does a million](bugs/a-million-erasures-outran-the-lookup-servers.md). Publishing a million rows still gets others refused. |
| upgrade/01 | Fails. It mixes in servers of 0.5.0, and is now a step in the changelog. |
| quorum/11 | Fails. The fix let a closed log confirm updates, and was undone. `init` can now take the witnesses back. |
| rescue/05 | Its `recover` once exited with 3 and wrote no notice, on a very busy machine. The message was lost, and 32 later runs passed. |
| edge/15 | Passes. It is closed only for tokens with the new scope `tickets`, which phones of 0.6.0 cannot use. |
| vault/11 | Failed once, [by a race in our fix](bugs/a-failed-backup-left-its-objects.md), which is mended. |
| serving/05 | Passes, at [six times a search's cost](bugs/one-logs-hung-disk-froze-the-server.md) on a server that gives a log its own disk. |

The four under `collapse` passed once each in the third part.

## The K numbers

| State | Numbers |
| --- | --- |
| Fixed | K2 to K7, K12 to K17, K20, K21, K25, K28 to K32, K35 to K37, K39, K44, K45, K49, K52, K56, K61, K66, K74 |
| Partly fixed | K1, K9, K18, K19, K22, K34, K38, K40, K43, K58, K59, K63, K65, K67, K69 to K73, K76 |
| Did not reproduce | K24, K62 and K64, in few runs, and K33's slow update. K68 is explained only by reading. |
| Tried, and given up | K8, K27, K33, K41, and the questions for scripts (W10 and W17) |
| Argued to have no fix | K42 and K55, which have expected failures, and [K26 and K60](leads-about-consensus.md) |
| Open, with no attempt | K10 and K11 |

K58's fix leaves out an app that dies before `Update` has stored its call. The manual says so, which narrows a promise, and sends such apps to `Replace`. [Other promises are narrower too](promises-that-became-narrower.md).

These entries settle most leads: [phones](bugs/the-phones-leads.md), [recovery and backups](bugs/leads-of-recovery-and-backups.md), [erasure and publishing](bugs/the-leads-of-erasure-and-publishing.md),
[commands](bugs/the-leads-on-commands.md), [consensus](leads-about-consensus.md), [disks](leads-on-disks.md) and [edges](leads-on-edges.md).

## What testers found in the fixes

Every tester was a model that had not written the code. **Most of their finds were faults of our own fixes,** so no fix should count before its second tester.

In the first part ten testers made 37 finds, and in the second eight made 35. All of those are now mended. In the third, ten made 37.

| Subject | Finds | Still open |
| --- | --- | --- |
| The core, with a recorded history | 1 | A contact that 0.6.0 last looked up is flagged falsely, if it is erased after a recovery |
| Clients, edges and the second part's last fixes | 5 | None |
| The operator's tools | 5 | None |
| The fixes to voting, witnesses and disks, by two testers | 5 | None. One was a fork, found before that change had landed. |
| The fixes to phones and publishing | 6 | One case of [an edit of restored keys](bugs/an-edit-revived-restored-keys.md) |
| The fixes to guards and recovery | 4 | None |
| The fixes to edges and stores | 5 | None |
| The repairs of those fixes, and then their repairs | 6 | None |

**The repeat of an erasure after a cancelled recovery destroyed a later key in four versions running.** Each next tester needed minutes to show it. Expect more there.

The second part's recorded history had 530,000 calls. The third's had over 460,000, with rolls from 0.6.0 in a move, phones of both releases, replaced machines, a lack of descriptors and an unconfirmed seal.
Neither showed a fork, a lost update or a wrong value. Each ran on the code with which its part began, and neither had wrong clocks.
Three short runs were repeated unchanged on 2ed230e7, the third part's final code. They passed, with 82,139 calls in the roll from 0.6.0.

In the fourth part seven testers made 15 finds. Eleven are mended, one of them by a new step in the outbox example's manual. Two are half mended: that edit, and [a registrar's lost rosters](bugs/a-damaged-file-kept-the-registrar-down.md).
**[Two faults of a leader's clocks](bugs/one-machine-voted-twice-on-the-time.md) had no attempt, and one gives a wrong answer.** They came just before the last moment for a risky fix, but we had told the fixers to stop twelve minutes sooner.
The tester suggests counting most peers' clocks and not the latest, and dating the fence's notes by a peer's time too.

Its recorded histories had 1.25 million calls, with wrong clocks, clones and a roll from 0.6.0 in a move. They ran on 78147ef2, and **were not repeated after the fourth part's fixes.**

| Last check | Commit | Result |
| --- | --- | --- |
| `.ci/run`, with its roll from 0.6.0 | 08d834b1 | Passed |
| 1,000 fresh seeds with every fault | 08d834b1 | **Two failed** |
| 15,000 plain seeds | 08d834b1 | 4,677 ran, and passed |
| 100,000 fresh dishonest logs | 8021e961 | Passed. Of the client and `kt`, only the edge's `Onlooker` changed later. |
| `make test` on two cores | f74ac346 | Failed only because the README then lacked three rows. It took an hour. |
| `drill overload --seed 60311` | 08d834b1 | **8 of 54 strikes failed,** and 2,608 bystanders were missed. Their p99 was 62 ms in the median strike, and up to 1.9 s in a release. The machine's other cores were busy. |

Nothing was changed for the two seeds, whose causes are unknown:

- `TestReshardSeeds/63000646`: one lookup server had not finished resharding after three minutes.
- `TestRecoverySeeds/63000748`: a second recovery refused a value whose age no earlier log shows, and the simulated operator does not take the way on that it names.

The third part's failing seed was [a real bug](bugs/a-read-by-version-gave-up-before-the-servers.md).

Two leads are ruled out by reading. `Pull` drops a witness whose records it has not fetched, in its second loop. The trail's "complete" says only that no running replica served the values, and `erase` still fails if its second purge does.

These leads are unsettled:

- **Guards:** a restarted sequencer's first poll uses no relay, and a peer with old files could relay a replaced witness.
- **Disks:** a slow copy may starve others under the new limit on loans. Unreadable disks of witnesses are untested.
- **Phones:** after a recovery, a repeated first update conflicts although its base survived. Four random loads showed a missed expectation that resembles a known issue, and were not traced.
- **Erasure:** `erase` does not guard against a cancellation that runs beside it.
- **Upgrades:** one roll on three starved cores failed eight lookups, and another failed nine after a retirement.

## Tests

Put back: T1 to T3, T10, T14, T15, T17, part of T8 and T11, and the workarounds of T16. CI rolls from 0.6.0, and tests buckets. The first part's weaker tests of recovery and purging are restored too.
[A second reader](a-second-reading-of-the-eased-tests.md) judged the rest. T4, T9 and T13 stay weaker. CI now runs one drill with 256 partitions.
The fixes of recovery were [taken out 65 times](bugs/recoverys-tests-without-their-fixes.md). Five went unnoticed, and are now caught.
The simulation now has backups, the account service and lasting faults of links. One suite of the client's contract runs in Go, Node, a browser and a JVM.

Of the three tests that the second part weakened, two are as strict again. The slow archive's still lets a first call with no deadline be refused, since its earlier form contradicts the silent archive's test.

A second reader found no limit or seed eased in the third part, and four narrower tests:

- The recoveries of `TestBackupSeeds` and of the faults drill set `KeepUntraced`. The fourth part took that out again.
- The test of a fill that another folder cancels now covers only replicas of 0.6.0. Its successor does not check the message.
- The test of values that cannot be spared lost its seal, which can now be spared.
- The simulated account service queues lost rows again, as the example's relay now does.

In the fourth part, refusals replaced four tests of sparing, and two stories of a save during an erasure went with them. The outbox's operator got a further step.
One new test of the outbox became an expected failure when its fix was taken back, and that had no second reader.

In both parts several tests again changed in the commits of their fixes. `make test` passed on two cores in a fresh clone of 6ad85d24, in 59 minutes.

| Adapted script | Change | A second reader |
| --- | --- | --- |
| quorum/07, upgrade/02, 03, 06 and 07 | They roll from 0.5.0 by way of 0.6.0. | As strict, but upgrade/07 now checks only the order of the roll. |
| admitted/05 and 10, argued/02, leads/15, storage/09 | `init` gets `--nodes-down`. | As strict |
| quorum/02 | It deletes the folder's record of heads before its false vouch. | As strict |
| edge/02 | Each probe has its own token. | As strict |
| admitted/05, vault/01 and 16 | `erase` gets `--sparing-later`, or `--including-unknown`. | As strict |
| Eight under `forks` | The copied cluster gets `up --vouch`, and its own cache folder. | As strict |
| rescue/01, 08 and 09, leads/15, vault/13 and 18 | They get past a new refusal, to their real check. | As strict. One pass of vault/18 may miss its race. |
| vault/14 | The original passes because its forged root is malformed. The copy reaches the real check. | Wrote it |
| edge/11, serving/01 | The originals passed too early. | Stricter |

The fourth part wrote these copies again, and another reader checked them. It ran the originals of vault/13, vault/18 and serving/01.

## What the fixes cost together

`keyferry-fleet drill wave --scale 0.004 --seed 71593 --check-share 0.2` ran alternately on an idle machine of 32 cores. No run had a miss or a wrong answer.

| | 0.6.0 | 77cd2266 |
| --- | --- | --- |
| The servers' processor time, in s | 309, 271, 273 | 272, 282, 276 |
| Lookups' p99, in ms | 11.4, 9.7, 9.7 | 9.9, 10.0, 9.7 |
| Updates' p99, in s | 1.82, 1.77, 1.85 | 1.82, 1.74, 1.82 |
| The move, in s | 47.3, 47.7, 47.5 | 47.6, 48.0, 48.1 |
| Closing the wave, in s | 6.3, 2.9, 2.9 | 4.0, 3.0, 3.5 |

That was in the second part, and the third's fixes have not been timed. The first run had no warm-up. Three runs cannot rule out a cost of 2%, and 800 lookups a second say nothing of a server near its capacity. Each bug's entry has its own cost, which is mostly argued and not timed.

## Still to do

- Mend the two faults of clocks, and find the causes of the two failing seeds and of [the overload drill's failures](bugs/the-overload-drill-still-fails.md).
- Give a tester the last repairs: the outbox's rule, the roster's alert, the wait for a peer, and a shortened record of erasures.
- Record a history on the final code, and run the rest of the plain seeds.

## What we would do differently

Land each small fix at once. In the attempt that was cut off, four large changes were all unlanded. Since then each has gone to a tester within the hour.
A failure that goes away is not fixed: one test passed on 30 seeds and failed again after an unrelated change, and its logs then showed the cause at once.

Run a fault test on more seeds than it has. One passed its four for a whole release, and failed on a fifth of 120.

"Not reproduced" meant "not tried" for K29 and K63. Each showed at the first try.
