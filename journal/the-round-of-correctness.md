# The round of correctness

This round began at 0.6.0 (3c32d5c0), and has four parts. **Two have been worked.** The first was cut off before it handed anything in, which by the round's rules does not count, and its commits land with the second.
[bugs/](bugs/) has each bug's entry, and [the known issues](../README.md#known-issues) describe those that are open.

## The 181 cases

One run of 166 scripts on the code of addf7037 passed 151. It left out those under `load`, and a few cases have no script.
Seven failed: six of the table below, and upgrade/01, which mixes in servers of 0.5.0 and is now a step in the changelog.
Eight failed in their set-up. Four of those pass as [adapted](#tests). upgrade/02, 06 and 07 roll from 0.5.0 and need adapting, and apps/14 lacked webpack.
Of the earlier releases' scripts that ended in time, 100 passed, 0 failed, and 11 failed in their set-up. Eight under forks/, and probably rescue/09, need `up --vouch`, and rescue/01 and 08 need `recover --head`. None is adapted yet, and collapse/ was not run.

All the cases have a fix but these.

| Class | Case | State |
| --- | --- | --- |
| 1 | edge/15 | Partly. Wrong guesses are charged to the token. No proof is bound to its label yet. |
| 1 | ledger/06 (K15) | The case passes. An outdated folder still passes while every node is *stopped*. |
| 2 | quorum/11 | The fix let a closed log confirm updates, and was undone. `init` can now take the witnesses back. |
| 2 | phone/10 | The case passes. Monitoring still stops if the altered version is then erased. |
| 2 | pages/03 | The case passes. Updates still stop for about a minute. |
| 2, 3 | serving/05, admitted/16 | Open. `unlanded/edges.patch` passes both cases, and has had no whole run of the tests. Its reads may cost much. |
| 3 | phone/08 | The fix stranded a program that makes one lookup, and was undone. |
| 3 | admitted/05 (K44) | The fix could destroy the key that it spared, and was undone. |
| 3 | admitted/17 | Open, with no attempt. |

## The K numbers

| State | Numbers |
| --- | --- |
| Fixed | K3, K5 to K7, K12 to K14, K16 to K18, K20 to K22, K39, K45, K49, K56, K58, K74 |
| Partly fixed | K1, K2, K4, K9, K15, K19, K36, K38, K40, K43, K67, K69, K71, K76 |
| Fixed, and undone | K44 |
| Did not reproduce | K24, in 30 simulated timings |
| Argued to have no fix in the client | K55 |
| Open, with no attempt of their own | The rest, among them K41, K42 and K52 |

Most leads that were only read or seen once are unsettled.

## What testers found in the fixes

Every tester was a model that had not written the code. **Most of their finds were faults of our own fixes,** so no fix should count before its second tester.

| Part | Finds | Still open |
| --- | --- | --- |
| The core, with a recorded history | 1 | None |
| Publishing and tokens | 1 | The rest of edge/15 |
| Backups | 6 | None |
| Erasure and closed logs | 5 | No backup while the running log has no leader, if the place lacks a sealed log |
| Phones, twice | 8 | **A device's first update stores no base,** so its repeat can revive a key. There has been no attempt. |
| Consensus | 4 | None |
| Recovery | 3 | A moved value that is deleted from a backup is served as erased |
| Guards, edges and leases | 5 | An only voter that was replaced in a move shows values; an unused log cannot go while the old one cannot save |
| Deleting and disks | 4 | A backup drops a retired log although it has only part of the archive |

The recorded history had 360,000 calls in four runs, with clones, auditors' faults, seals and retirements, and no violation. It ran before most of these fixes, and had no edges, recoveries, resharding or wrong clocks.

Their leads, which were only read or seen once:

- **Publishing:** the outbox's advice for a restore can revive an erased value. So can an import beside an unfinished upgrade from 0.5.0.
- **Backups:** a folder that 0.6.0 has filled stays full. A flipped bit in an archive's index passes `backup check`. A kept log's objects are not read back. Revisions in a backup are not signed.
- **Recovery:** `decide` counts a refused write as won. `put.mark` skips a flagged label with no publication. Without witnesses, a truncated journal may pass for an earlier copy. A second `recover --lost` asked for an abandoned log's copies.
- **Guards:** `up` forks after a restore that copies only the files that differ. A `migrate start` that dies after its claim leaves a log that cannot be removed. An unsigned notice blocks `vouch`. A restarted sequencer forgets that a closure was outvoted.
- **Erasure:** 0.6.0's `init` drops `former_folders`. An unreadable former folder blocks erasures. A token's wrong guesses are forgotten with the token.
- **Disks:** an unreadable last page of a journal looks like a torn tail, and one of `erasures-1` may spoil later lines. Nobody has tried a crash within `dropOutside`. Most of these fixes were reviewed only by reading.
- **Tokens:** one refusal from a replica of 0.6.0 ends a registrar's check of token keys until it restarts.
- **Consensus:** the backstop's probes allow only 300 ms. Two movers share a hold if there are more movers than partitions. An auditor's update may pass the limit on frames.
- **Phones and edges:** clients that share a pipeline end each other's requests when the authorities change. A ready edge never takes new authorities from `edge.json`.

## Tests

Put back: T1, T2, T3, T10 (but for the backup tests' repeats), the `/healthz` part of T11, and the workarounds of T16. CI rolls from 0.6.0, and tests buckets.
Second readers found them as strict or stricter, with these exceptions. The upgrade test lost three checks about 0.5.0. The saga accepts any demand for `--erasures-gathered`. K2's new test does not show that the bytes go by themselves, and two of the tree's tests now ask for the purge.
A second reader found our first change to the crossing test, a sleep, to be weaker. It now looks up throughout, and tells a crossing by the next label's lookup.
`TestARecoveryClosesItsLog…` now matches one error for three refusals. Many new tests of recovery, purging and the wrappers were not run without their fixes.
T4 to T9, T12 to T15, T17 and the rest of T11 and T18 are untouched.

| Adapted script | Change | A second reader |
| --- | --- | --- |
| quorum/07, upgrade/03 | They roll from 0.5.0 by way of 0.6.0. | As strict |
| quorum/02 | It deletes the folder's record of heads before its false vouch. | As strict |
| edge/02 | Each probe has its own token. | As strict |
| vault/14 | The original passes because its forged root is malformed. The copy reaches the real check. | Wrote it |
| edge/11, serving/01 | The originals passed too early. | Stricter |

leads/15 and vault/18 now pass at an earlier refusal, and need adapting.

## Still to do

No tester has tried the last small fixes: those for the testers' own finds in recovery, leases and guards, and those for K4, K12 and quorum/10.
None of the final checks has run on this code: the recorded history, the large runs of fresh seeds, the overload drill, and the timing of `drill wave`. So **no fix's cost in speed has been measured.**
Backups are in no simulation, the account service has no model, and the client's contract has no single suite.

## What we would do differently

Land each small fix at once. In the first part four large changes were all unlanded when time ran out, and in the second each went to a tester within the hour.
A failure that goes away is not fixed: one test passed on 30 seeds and failed again after an unrelated change, and its logs then showed the cause at once.
