# A second reading of the new store

A fault test may be replaced only by one as strict, and code that deletes data needs a reader who did not write it. This entry
records both checks, by a model that wrote none of the changes since d76085e9. The evidence is reading alone, but for one
experiment under "Weaker". It found no fault that loses data or gives a wrong proof. It found eight places where the tests are weaker.

## Code

| Change | Finding |
| --- | --- |
| `deleteFolder` | It checks the owner, and enters no subfolder. It also deleted an operator's `tree-backup.tar`. 10cd9a31 fixed that, and the narrower pattern still matches the tree's and the journal's files. A name such as `tree-2027.tar` still goes. A folder with no mark of its owner is not checked for its log. |
| `paged/retry.go` | No fault. It removes only the partitions that the next load would remove first. |
| Erasures refuse rows (8bf81c8a) | No fault. An absent label's mark in the new log needs the old log's word, so it cannot take the place of a mover's copy. |
| Tops on disk (92b927dc) | No stale or damaged record gives a wrong proof. Tops are compared with the log before they are filed, the file dies with its process, and a record's number seeds its checksum. |
| Admission: habits, guests, the extra turn for updates | No race or starvation. `unverified` cannot leak, since every admitted request reaches `ask`. |
| Admission: respites | The check is in `Ticket.Hold`, so it also refuses monitoring that a peer has admitted, and a batch that has passed the gate. The README says only "new" monitoring. Callers may repeat these. |
| The edge (2419d71a, 2dc79104, 41f2f5ba) | No fault. But two servers that agree on a closing may both have passed it on to one holder. |
| Expectations (de36c33f) | No fault. But the phone's clock decides that an account is newer than a seal. With a fast clock, a sign-up just before the seal of a log that then retires unread keeps its excuse. |

## Weaker

| Test | What was left untested |
| --- | --- |
| `TestALookupServersMemoryHoldsBackAnImportAMoveAndASeal` | That `migrate seal` refuses a full lookup server. Imports and moves are still tested, but in the simulation and the forecast's unit tests, and not through the command. **Restored:** `TestASealRefusesAFullLookupServer` now tests the refusal, against mock servers. It fails without the check in `cli/migrate.go`. |
| `TestAPastThatDoesNotFitTheHeadIsRefused` | The comparison of a joined top with the log, in `cell/tops.go`, which alone keeps a wrong top out of the file. With it switched off, the tests of `replica`, `lookup` and `store/paged` passed. The simulation's run timed out, but a search found no test there that alters a `roots` answer. Wrong stamps are still tested at a load's kept entries. **Commit 5eeec34e has since added a test of that comparison.** |
| `TestDamagedFilesGiveNoWrongAnswer` | Flipped bits in the file of tops. Its test has only failed writes and records that were written over. `TestFlippedBits` covers the tree's files. **Restored:** `TestAFlippedBitInTheFileOfTopsIsAMiss` now flips each bit of a top. It fails if checksums are ignored. |
| `TestMonitoringOutlastsLookupServersDisks` | That a failed disk holds a seal back. The checks on who answers monitoring remain. **Restored:** `TestASealsSurveyShowsADiskThatTakesNoWrites` now tests that a seal's survey shows such a disk as full until it is mended. It fails if the server does not say so. The refusal has its own test, above, and no test joins the two. |
| `TestAnErasureShowsAtEverySizeAndLeavesMemory` | That an erased opening leaves a lookup server's heap. Its files are searched more strictly than before. **Restored:** `TestAnErasedOpeningLeavesTheHeap` now searches all that the store refers to, 12 seconds after an erasure. It fails if an erasure starts no sweep. The old store cleared the bytes at once. This one leaves them to the garbage collector, where the test cannot see. |
| `TestTheHeapStaysWithinItsBudget` | The test is newer than the base, but its budget went from 2 to 3 MiB because it failed. The promise is weaker: unsettled epochs may exceed the budget, as the tree's README says. |
| The overload drill's restart of lookup servers | All of them loading from the replicas under traffic. The trigger still only kills them, and they now keep their files. Its scores before and after are not comparable. |
| The faults drill's `lose-new-log` and `new-all` | On shared servers, an instance that runs on while its whole log is cut off or paused. The drill stops those instances, as does `TestOneLogsTroubleLeavesASharedServersOtherLogAlone`. |

No test had a replica's save split a shard, since that takes a million leaves or 16 MiB of fronts.
`TestASaveThatSplitsShardsMayStopAnywhere` now makes shards small, and has a kill or a power cut at each write and sync of such a save.
It fails if the save removes the old shard's files before it writes the manifest.

## As strict, or stricter

| Tests | Why |
| --- | --- |
| The simulation's full lookup servers: passing on, a move, a crossing phone, any state, slow peers, going on with room | A full disk replaces full memory. The last now forbids a load, and the others keep their assertions. |
| Set-ups for a loading server | They wipe the disk, without which there would be no load. |
| Closing owners, and a batch's bound | They now forbid every read of a voter. |
| A proof that outlasts its head, the voters' budget, a jammed replica | They make the same demands of the calls that remain. |
| Erasure seeds, token key seeds, the sealed server with old files, first bundles | They ask more servers or assert more. |
| `refusalsWithNoLeader`, `withFiles` | They wait for a precondition before the fault. |
| `TestARefusalTravelsWithRaftsMessages` | The process must still end. `clone_test.go` covers `ErrSuperseded`. |
| `rewind-log` | The wipe leaves only the witnesses knowing better, as before. `TestALookupServersFilesHaltARestoredLog` covers the other case. |
| `TestRollingUpgrade`, and the shared server's retired files | Each gains an assertion. |
| The edge's routing, and what it replays | The relay's tests replace the fleet's router's. Priming with 16 requests makes "not replayed" harder to pass. |
| Keys' places, the chart, later formats' numbers, digests, `TestIsDue`, a quiet shard's table, the forecast, room for a move, Kotlin's `afterMove` | They follow deliberate changes, and test no fault. |

Three changes allow more, with reason. Some tests on real clusters repeat a step that is refused for now, so they no longer notice a passing refusal.
`lostAllBut` excuses one case in the new search for a dishonest service, which [expected-values.md](expected-values.md) argues. And the drill's
`fill-lookups` now fills only heaps, so a server that is full and passes requests on is met only in the simulation.

## Gone with their mechanisms

These are the tests of a past that is lost, renewed or short of memory, a proof that loses its head while it fetches values, a budget
of memory that is raised, a store with heads alone, the pool of cells, and a repair from release 0.4.0.
