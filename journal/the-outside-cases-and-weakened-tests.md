# The outside cases, and tests that had grown weaker

Outside testers left 123 scripts, each of which shows one bug of an earlier release on real processes. Nobody had run them all since the stores were redesigned.
Earlier reviews had also found several of our own tests weaker than before. This entry records a check of both, by someone who wrote none of those changes.
It found no regression in the product. It found one test and two benchmarks that had stopped doing anything.

## The cases

We ran 119 on 472c7589, with their data on tmpfs, seven at a time on two cores. The four cases of collapse under overload need eight idle cores each, and were not run.

| Outcome | Cases |
| --- | ---: |
| Passed unchanged | 90 |
| Passed with an adapted set-up | 24 |
| Passed, but no longer reaches its bug | 1 |
| Cannot be set up any more | 3 |
| Fails, as it did on 0.5.0 | 1 |

The failure restores an audited log with all its witnesses and its auditor, and starts it with `keyferry up`. That command vouches for the log, which is [where the promises end](../docs/security.md).
`TestALogRestoredWithItsWitnessesAndAuditorSignsNoFork` covers a log for which nobody vouches falsely.

Six of the passes were later attempts, with the same limits and fewer cases beside them. Four had run out of time, or missed an instant, before reaching a verdict.
In a cold start, two replicas were still copying after the minute that the case allows. With more output, we saw that copy advance while its donor had a tenth of a core.
An update with a withdrawn token key once got HTTP 503 and not 401. It got 401 in two more runs, and we did not find the cause of the 503.

### Outdated set-ups

We read the tests for the cases that cannot be set up, and for the seal. The others are matched by subject, and their adapted scripts are the evidence.

| What the cases do | What outdated them | Adapted | The project's test |
| --- | --- | --- | --- |
| A phone crosses the seal at lookup servers whose memory is full | Their memory no longer fills | No | `TestAFullLookupServerAnswersAPhoneThatIsCrossing`, with full disks |
| 24 full lookup servers pass lookups on | The same. They also did not start on two cores. | No | `TestLookupServersInAnyStateGetEveryRequestAnswered`, with 32 |
| Imports beside a lookup server's full disk must not fill a replica's | An import now waits for that server | No | `TestALookupServerThatCannotFitAPartitionLetsReplicasTrimTheirJournals` |
| A seal waits for a restarted lookup server | It keeps its files, and has another name and other messages | Emptied first, and the verdict looks for the new message | `TestASealWaitsForALookupServerThatIsLoading` |
| The sequencers go back to 0.3.0 under long leases | That release cannot start on a new log's folders | No, so its pass shows nothing | `TestAMoveAtRestKeepsShortLeasesWhileAnEarlierReleaseCanReadTheLog` |
| An update is saved while the only witness is down, and the log is restored | No such update is saved | That refusal ends the case | `TestAWitnessThatStopsAtTheBackupClearsNoFork` |
| A cloned machine is on one side of a partition, and the witness on the other | Only the witness's side can sign | Both reach it, which is weaker | `TestAClonedRegionForksNothing`, `TestCloneSeeds` |
| Twelve recoveries, which stop the dead log's witness | A recovery closes the log at its witnesses | The witness runs on, and two cases cancel a first attempt | `TestRecoverySeeds`, the simulation's `recovery_*_test.go`, and the command's `TestRecoverFrom…` |
| `fsck` of a halted sequencer | A log whose witness has restarted waits for the operator | The script vouches | The command's `rollback.txtar` |
| An interrupted last step of a rotation | The same | The same | `TestAnInterruptedRotationIsFinishedByItsRepeat` |
| An emptied replica beside a peer that is cut off | The same | The same | `TestAnEmptiedReplicaPassesOverAPeerThatIsCutOff` |
| A cold start with one stale and one empty replica | The same | The witness keeps its power | `TestAnEmptiedReplicaAndAStaleOneCopyInAColdStart` |
| Every cell of a sealed log is doubled at once | Copied bundles start no log by themselves | `status` first | `TestASealedLogChangesOneCellAtATimeToo`, `TestEveryCellOfASealedLogIsRecutAtOnce` |
| A flipped bit in every cell; two damaged replicas beside a stale one | The files have other names | Renamed | `TestAFlippedBitInEveryCellIsMended`, `TestDamagedReplicasDoNotTradeTheirDataForAStaleCopy` |
| A lookup server restarts while each cell lacks a replica | Shared servers have other names | Renamed, but it no longer needs a copy | `TestServersCopyWhileEachCellLacksAReplica` |
| Pipelines spread over a new lookup server | `update` uses the phones' URL | The balancer starts first | We looked for none. The verdict is unchanged. |

## A test that had stopped testing

To bound the bytes written for a label, we counted them in the store's import helper, and got zero. Since 7d157b38 a store skips the partitions outside an epoch's range, and that helper's epochs had an empty one.
So `TestMemoryStaysWithinItsBudgetAndNoBytesAreDead` passed on an empty store, and `BenchmarkImport` and `BenchmarkArrival` measured nothing. **Discard any figure of theirs from that commit until this entry.**
The test passes with real data, and now fails unless the files outgrow the budget. A test of an upper bound needs a lower bound too.

## Tests put back

| What was untested | Now |
| --- | --- |
| Bytes written for a label | 1,847 with a budget of 256 KiB, and 1,841 with four times the labels and the budget. Both are bounded. The old bound under a fixed budget cannot return: four times the labels cost 30,816 bytes each, up from 7,514. |
| A lookup server's heap | The test looked only at the store's own measure, which leaves out unsettled epochs. It now counts bytes, and also runs with a third of the memory. At 2 MiB the heap peaks at 896 kB against a budget of 699, so the first promise cannot return either. |
| The gateway's calls of `CheckRespite` | One test, which fails without either call. |
| The wiring of the fence's ceiling | One test fails if a mover does not keep the ceiling, does not apply it, or ignores one log. Another sees every lookup server report its leaves. None checks the time that a server reports, which is zero in the simulation. |
| Partial answers to a descent | Each of two pages is refused for most of the call's patience. |
| `lookup-share` crossing regions | Servers now ask only their own region, and go by the layout for the others. Each region has every partition, so the others are a last resort. The exemption is gone. |
| A shared server's instance that runs on while its log is silent | `lose-new-log` begins with 4 s of that. `TestOneLogsTroubleLeavesASharedServersOtherLogAlone` pauses and cuts off the rest of the log. The target `new-all` still stops the instances, so that traces keep their meaning. |
| The upgrade's rollback | Not restored. It has lost no assertion, and 0.5.0 cannot read a converted store. |

## A widening during a repair stops updates

On separate machines, updates stopped for minutes when one voting cell was widened while a replica of another was repairing. [A cell has no vote on a moving partition](resharding-in-service.md), so that range had one vote of three.
The fix is for the old holder to vote until the hand-over, which needs a new argument for cold starts. `TestUpdatesGoOnWhenACellIsWidenedDuringAnothersRepair` is expected to fail until then.
It needs a log that is some minutes old, since in a younger one an emptied replica replays its peers' journals and copies nothing.

Two more tests show that lookups go on, that the outage ends with the copies, and that taking the widening back ends it with none. Real processes showed the first and the last too.
If the new replica was the slow one, `status` already said that too few voting cells were ready. If an old one was, it said only that no head had been signed, since that replica stays ready. It now names the replica.
`init` could refuse the step while another cell lacks a vote. We did not add that, since it must still allow the revision that replaces a lost machine.

## Other replaced tests

We read the differences since ad203a34.

| Tests | Verdict |
| --- | --- |
| The gateway's, on a patient clock | A little weaker: a request that waits too long is no longer shed in them. The tests of shedding keep a real clock. |
| Clusters of 8 or 16 partitions in place of 256 | The assertions are the same. No test of the fleet has the default any more. |
| Phones through edges into a later log | A little weaker. It stops each lookup server in turn, so it no longer shows an edge keeping a closing while all are up. |
| The cache of tops; bulk work's share; which servers slow a move; landmarks; an epoch that gives way | They follow changes of the rules, and state the new ones as closely. |
| The second folder, the status page, a seal's room, the chart, a stalling leader, dials, HTTP/2, a Raft group's start | As strict, or stricter. |

## Two second readings

`kt/gather.go` has no fault that we could find. Only a verified proof enters the memo, so a mistake in batching can cost only time. Exactly one caller takes a batch from the map, and every caller waits until its claims have been read.

`cell/intake.go` leaks no count, since `Scatter` waits for every call that it has sent. It can only refuse, so it gives no wrong answer. Two things may cost service. Both are by reading, and have no test.

- A limit halves in each bad period, and grows by an eighth in each good one. The tests use the lookups' period of 250 ms, but monitoring's is 3 s. There a limit of 4 needs over a minute to reach 100 again.
- A proof is refused if its first peer is full, even when another keeper has room.
