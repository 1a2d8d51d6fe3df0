# A second reading of the eased tests

A fault test may be replaced only by one as strict. A model that had written none of these changes read them, beside today's tests.
The T and K numbers are those of [the round of correctness](the-round-of-correctness.md). **A row that names no run rests on reading alone.**
Nothing here showed lost data or a wrong answer. Nobody else has checked the tests that this reader changed.

## Wrongly eased, and put back

| Test | What was lost | Run |
| --- | --- | --- |
| T17, late erasures | Twelve stories had no successor. They are [below](#the-28-tests-of-late-erasures). | All pass. |
| T15, the cut-off region (650e3160) | Three checks under load went, and only that of the labels raced with the phones. The region must again catch up under load. | 120 seeds pass. |
| T8 and K70, the heap at 2 MiB | The case went because it failed. It is back, with its first assertion on `Fullness`, and the small case's allowance in bytes. | It passes, also with the race detector. |
| T14 and K69, the saga's operator | It named any erasure that a recovery asked about. A question about a complete erasure now fails the seed, unless a theft was declared. | Seeds 0 to 299, 8100129, 8200822 and 21300042 pass. |
| T14, a fork's mark (1e3f4769) | The model took any version in the next log for that mark. It now does so only for a label that was absent. It still cannot tell that a mark is missing. | The same seeds |

We planted no fault to show that the saga's two new checks fire. Its three old seeds probably draw other stories than they did.

## Weaker, and failing if put back

None of these is in the suite, or marked as an expected failure.

| Test | Run | Verdict |
| --- | --- | --- |
| T9 and K70, bytes written | Under 256 KiB a label costs 7,514 bytes, and 30,816 with four times the labels. The old test allowed twice as much. | The store gave that property up, and the new test does not replace it. It is a cost. |
| T8 and K70, the heap in bytes with no allowance | At 2 MiB it reaches 735,592 bytes against a budget of 699,050. | The heap can still pass its budget. The first test never counted bytes. |
| T17, `TestAnErasureThatFailedAfterARecoveryIsNotBlamedOnIt` | In the simulation, an erasure that no log answers between steps 8 and 9 is listed as one that the recovery lacked. | The test went with no word of this. `TrailEntry.precedes` ignores a finished erasure's time. It errs on the safe side: the value is indeed served, and a repeat settles it. |

## Weaker, and left so

| Test | Why |
| --- | --- |
| T13, the growth drill's memory (8765c1c5) | Its lookup servers refused updates, and got twice the memory. The drill measures bytes, so this is no eased verdict on a fault. But it says nothing of the smaller server. |
| T13, `fill-lookups` | Memory no longer makes a server full, and the drill has no full disk in its place. The simulation has. |
| T13, the story at a quarter | It is no pass at full size, as its entry says. |
| T18, partitions | CI's demo has 256, but the fleet's tests have 8. |
| T12, four limits of a phone (9bb6fdbd) | The first assertions [cannot be met by any client](bugs/what-no-client-can-tell.md). The new ones pin what holds: a conflict, an alarm with a bound in time, or a refusal. Rightly changed, and no fix. |

## As strict, or rightly changed

| Test | Why |
| --- | --- |
| T11, the gateway's patient clock | `TestOnlyAConnectionsFirstLookupIsUrgent` still sheds a waiting request over a socket, on the real clock. |
| T11, an edge's closing | `TestTheEdgeAnswersOnlyWhatCanNeverChange` and `TestOneServersDamagedClosingIsNotKept` require it with all servers up, in simulated time. |
| T13, overload (9fb915f3, 2c8375df) | The collector is the generator's. The watch grew to 75 s, but a recovery of over 10 s still fails. |
| T14 and K69, witnesses listed again (29fbea01) | The operator acts only when the leader asks, after a fault that `init` refuses. Seed 8001007 passes. |
| K69, lost trails | They are brought only once a recovery asks for a waiver, and an uncalled-for demand fails the seed. |
| K69, `revokedIn` (e43d9f3d) | It excuses only the phone's own last write since its latest loss, and the caveat is still owed. The same commit made the rule hold at every lookup, not only the first. |
| T15, a held move (2d5429c6) | It now also requires a minute's rest. A move that runs to its end still fails. |
| T15, set-ups (e6a3fa99, 6a397b42, b5142dbb) | Each restores a precondition, or gives a true vouch. No assertion changed. |
| T15, two leases (7df95933) | The tests wanted past values beyond the lease that allows them. |
| T18, the rest | `make test` runs the allocation test without the race detector. CI tests buckets. The 60 minutes bound only a hang. |

**K62** is a failure, and no eased test. One run of `TestRollingUpgrade` from 0.6.0 on two cores passed in 728 s, with 5,088 updates and 101,760 lookups.
Those cores ran nothing else of ours, so this does not explain the crowded failures. The slowest lookup took 708 ms.

## The 28 tests of late erasures

Release 0.5.0 applied a late trail in `recover`. Since e92b8a79 the trail is named, holds up a notice, and is settled by a repeat. So the stories were ported to that promise.

| Count | Stories | Today |
| --- | --- | --- |
| 12 | Two or three recoveries, lost logs, another folder, a source that returns, a copy with no notice or with the value erased, a silent server | Ported as nine tests in `recovery_late_chain_test.go` |
| 4 | A trail after the fill, after the notice, through the command, and for a sealed log | `TestAnErasureLogThatComesAfterTheFillHoldsUpTheNotice`, `TestALateTrailIsSettledByErasingItsLabelsAgain`, and the command's tests |
| 4 | A further recovery | `TestAFurtherRecoveryWaitsForWhatAnEarlierFillLacked`, `TestTheRepeatOfALateErasureOutlastsAFurtherRecovery` |
| 3 | A later value is spared | `TestASparedValueOutlastsMovesAndRecoveries`. One that was saved before a seal can no longer be spared, which is a weaker promise. |
| 4 | The dry run, progress file and stop of that step, and replicas of 0.4.0 | Gone with their mechanism |
| 1 | A failed erasure is not blamed on the recovery | It fails, as above. |

We planted two faults in `Unapplied`. If it looks only at the last fill, four of the nine tests fail. If it counts an incomplete repeat, a fifth does.

## This round's changes

| Commit | Verdict |
| --- | --- |
| Have the backup's tests take each step once | Stricter. The two waits for a signature now repeat any error, but must still succeed within the minute. |
| Have the saga accept a demand for erasures only after that vouch | Stricter. A vouch that was tried and failed also counts. |
| Pause simulated backups, and let some outlive a lost reply | More faults, and the same assertions. A run that outlives its lost reply is excused any error, as a killed one was. The place must still hold a whole backup. |
| Let the phone of backup check outwait a busy machine | It fixes the product, adds a test, and eases none. |

The adapted scripts were compared with their originals, and not run.

| Script | Change | Verdict |
| --- | --- | --- |
| Eight under forks/ | `up --vouch` in the copied folder | As strict |
| admitted/05 | `--sparing-later`. The case's report allows a flag. | As strict |
| vault/01 | `--including-unknown` for a label that is absent | As strict |
| rescue/09 | It deletes the folder's record of heads, and says `--erasures-gathered`, which is true there. | As strict |
| rescue/01, 08 | They require a refusal, and then give the head that it names. | Stricter |
| leads/15 | A refusal of step 5 no longer passes, and that of step 7 must give the right reason. | Stricter |
| vault/13 | Release 0.6.0 fills the place. | The same verdict. It adds to the original, since today's `--full` no longer fails in it. |
| vault/18 | A colleague cancels, and a refusal no longer passes. | Stricter. Nothing checks that the pause comes before the copy, so one pass may have missed the race. |
