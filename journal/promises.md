# Every promise, against the manual and the code

At the start of the last round a model listed what the brief and the documents of 0.4.0 promised. After the fixes, the helper for the operator's commands, also a model, went through that list.

The pass was made up to e771368d. The README's known issues have since gained eight rows, and override a "holds" below. At least S3 and C4 are touched.

**Method.** For each promise we read today's manual, and found the tests that hold the code to it. We read the code where two pages disagreed, where no test was to be found, and for all of the operator's tools. So "holds" means that the manual still
says it, that the named tests exist for it, and that no open bug contradicts it. We matched most tests by name, and left running them to CI. So it is no proof: the testers found most of this round's bugs behind such tests. Test names lack their `Test`, and a name in lower case is a script of `internal/cli/testdata`.
"Known issue" is a row of [the table of known issues](../docs/known-issues.md). "Limit" is something that the manual admits, and that no system can do.

The pass found four faults: `status` passed a log in a crash loop or a full one (O6), `init` did not always ask the nodes (O3), `cohort key` could not be repeated (M11), and the order of updates and lookups was not the documented one (L3). One promise had no test (A6).

## The brief

| | Promise | State | Shown by |
| --- | --- | --- | --- |
| B1 | A saved update is in every later head | Holds, but for a restore that takes every witness along: known issue | `Seeds`, `DiskSeeds`, `PowerIsLostEverywhere`, `UnprovenUpdateIsNotReportedSaved` |
| B2, B8 | No two heads for one epoch, at a failover either | The same, and a restored auditor: known issues | `ALeaderIsLostAtEachStep`, `RestoreSeeds`, `AWitnessThatWasDownAtTheBackupClearsNothing` |
| B3 | No moved label's old value | Holds while one clock of three is right: limit. For a dishonest log after its seal: known issue | `CutOffReplicaNeverServesAMovedValue`, `FrozenSeeds`, `MovedLabelIsRefusedWhileTheNewLogIsUnreachable` |
| B4 | Any head is proved to the final one; no retirement without a receipt | Holds. An abandoned log gets no receipt: limit | `EveryHeadIsProvenToTheFinalOne`, `RetirementWaitsForEveryCohort`, `release` |
| B5 | With no leader, reads may be stale and are dated | Holds for a lease, but for a label that was just being copied or signed up with | `ReadsGoOnWhileNoHeadIsSigned`, `AbsentLabelsAreAnsweredForAWholeLeaseWithNoLeader`, `LookupsOfAbsentLabelsWaitOutASlowElection` |
| B6 | No label is current in both logs or in neither | Holds. The last full-size runs were not checked afterwards | `Seeds`, `AMoveUnderLoadEndsWithEveryLabelChecked`, [the runbook](bugs/the-runbook-with-every-command-killed.md) |
| B7 | The wave does not collapse the old log | **Not met at full size**, as the README says | `AWaveEndsWithEverySleeperClosed`, at a small size |

## Servers

| | Promise | State | Shown by |
| --- | --- | --- | --- |
| S1 | A head every period; one winner of a race | Holds | `AnIdleLogSignsAHeadEveryPeriod`, `RacingDevicesGetOneOrder` |
| S2 | No fault of a node gives a wrong answer | Holds | `Seeds`, `LookupSeeds`, `PowerCutBeforeEachOperation` |
| S3 | A lost leader costs a second or two | Holds. For a stuck leader among followers of 0.4.0: known issue | `WritesResumeWithinASecondAndAHalf`, `ATrialAtRestOutlivesItsSequencers` |
| S4 | Most cells are enough; a cut-off server refuses | Holds | `AReplicaRestartsBesideADeadCell`, `ReadinessFollowsTheLease` |
| S5 | An empty, old or damaged disk catches up; a full one exits | Holds | `AFlippedBitInEveryCellIsMended`, `AReplicaWhoseWriteFailsInACopyExits`, `ALostDiskIsRefilledFromPeers` |
| S6 | One wrong clock stops nothing | Holds, but for one that is past its certificate's end: known issue | `OneWrongClockMovesNoTimestamp`, `ALeaderWhoseClockIsFarOffHandsOver` |
| S7 | A cold start rules out a restore | Holds, with B1's known issue | `WithoutAnInformedWitnessAColdStartNeedsTheOperatorsWord`, `vouch` |
| S8 | A restored log halts, and stays so | Holds | `RestoredSequencersHalt`, `APhonesLaterHeadHaltsALogRestoredWithItsWitness`, `rollback` |
| S9 | A lookup server is never wrong, and passes on what it lacks | Holds | `DamagedFilesGiveNoWrongAnswer`, `LookupServersInAnyStateGetEveryRequestAnswered` |
| S10 | An audited log refuses without alarm, and resumes | Holds | `ALogOutlastsItsAuditorForTheGreatestLagAndNoLonger`, `ALieIsNeverSigned` |

## The move and the retirement

| | Promise | State | Shown by |
| --- | --- | --- | --- |
| M1 | No downtime, and no new configuration | Holds, unless users fill the new log: known issue | The runbook: no failed call in three runs. `ASealFinishesWithoutItsCommandOrAMover`, `SignUpsGoOnWhileALogIsPadded` |
| M2 | The copy comes before the tombstone | Holds | `TheFenceDividesValuesFromTombstones`, `NoTombstoneFollowsACopyWhoseVRFProofIsWrong` |
| M3 | A frozen label waits a few seconds | Holds | `ThePaceOfAMove`, `UpdateGoesOnInTheNewLog` |
| M4 | A new log that is down stops the fence, and fails only moved labels | Holds for lookups and updates. `Monitor`: known issue | `AMoveWaitsWhileTheNewLogCannotAnswer`, `UnreachableNewLogAffectsOnlyMovedLabels` |
| M5 | The move gives way, and says why | Holds | `WhichServersSlowAMove`, `AMoveSaysWhatHoldsItUp`, `AnotherMoverFinishesADeadOnesShare` |
| M6 | `start` refuses what would not fit | Holds, now for partitions too | `dry_run`, `AMoveThatCouldNeverFitIsRefused` |
| M7 | Share, rate and pause | Holds | `RateLimitHoldsAndPauseFreezesNobody`, `APauseAndAChangeOfRateAtOneMomentBothHold`, `ReseedingEndsNoPause` |
| M8 | Long leases at rest | Holds | `AMoveAtRestGrantsIdleLeasesAndOutlastsThem` |
| M9 | What the seal waits for | Holds | `ASealWaitsForALookupServerThatIsLoading`, `SealPadsToADistinguishedEntryThroughALostLeader`, `AnAuditedLogIsSealedOnlyWithItsAuditor` |
| M10 | A sealed log needs no sequencer | Holds | `SealedLogNeedsNoSequencerAndSignsNothingNew`, `ASealedLogWithNoSequencersMendsEmptyOldAndNewReplicas` |
| M11 | Each command can be repeated | Holds, [since this pass](bugs/restored-secrets-passed-for-an-interrupted-run.md#killed-at-each-write) | `AnInterruptedInitIsFinished`, `AnInterruptedRecordIsFinishedByItsRepeat`, `device_key` |
| M12 | Lies about a move are alarms | Holds | `SearchFindsNoUnnoticedLie`, `ALateCopyIsAnAlarmOnceARetiredLogIsBack` |
| R1 | A cohort never changes | Holds | `RosterIsASetThatNeverChanges`, `BadLineIsNamed` |
| R2, R4 | No receipt or retirement before its time | Holds | `RetirementWaitsForEveryCohort`, `LogsRetireOldestFirst`, `WrongEvidenceReplacesNoGoodFolder` |
| R3 | Anyone verifies a receipt | Holds | `EveryChangedFieldIsNoticed`, `AReceiptStillVerifiesAfterNewRecoveryKeysAndASecondRecovery`, `retire` |
| R5 | Only an enrolled device's own statement counts | Holds | `OnlyAnEnrolledDevicesOwnStatementCountsAndOnlyOnce` |
| R6 | The registrar's disk is only a copy | Holds. Where cohorts may be lost with no trace, `freeze` needs their count | `AnOldOrEmptyDiskLosesNothing`, `AFolderThatWasOldAtTheUpgradeLosesNoCohort` |
| R7, R8 | A late phone uses the archive, and blames nobody for it | Holds | `LatePhoneUsesTheArchive`, `DamagedTilesNeverConvictOrAcquit`, `ArchivedLogIsTriedAgain` |
| R9 | A device checks how it was counted | Holds | `DeviceOfAnExceptedCohortChecksThatItIsCounted`, `second_retirement` |

## The client and its wrappers

| | Promise | State | Shown by |
| --- | --- | --- | --- |
| C1 | A verified value or absence, from the right log | Holds | `LookupFollowsTheChain`, `SyncPagesAndKeepsOrder` |
| C2 | An error means nothing was saved; a repeat saves once | Holds | `EveryInterleaving`, `ARefusalOfACopyIsAnUnknownOutcome`, `AFullLogDoesNotDisownAnUpdateThatAStallHasHeldUp` |
| C3 | An update conflicts with another device's | Holds, but for `Update` over equal bytes in a log that is gone: known issue | `MonitorDoesNotMoveTheBase`, `ARevocationDoesNotWaitForMissedVersions` |
| C4 | One `Monitor` reports every other version | Holds, but for equal bytes in one slot: known issue | `OneCallCatchesUpFromAnyStepToAnyOther`, `OneLabelsTroubleStopsNoOther` |
| C5 | Changes and alarms last until acknowledged | Holds | `ChangesAreReportedUntilAcknowledged`, `AForkIsKeptWithItsEvidenceWhicheverCallFindsIt` |
| C6 | The owner sees what a contact accepts | Holds on its stated conditions | `SearchFindsNoUnnoticedLie` |
| C7 | Any budget finishes | Holds | `TheLeastBudgetClosesALogAndMissesNoChange`, `ABudgetOfOneRoundTripFinishesInAMove` |
| C8, C9 | Outages are no alarms, and each error has its kind | Holds | `SearchFindsNoFalseAlarm`, `UnsignedBytesAreNeverAnAlarm`, `EveryCallNamesAFailedSave` |
| C10 | Bad servers are passed over, within a budget | Holds | `OneBadReplicaCostsALookupLittle`, `TroubleOnEveryReplicaDoesNotMultiplyTheLoad` |
| C11 | A fork leaves evidence | Holds | `MonitorFindsABranchThatOnlyItsPhoneIsShown`, `AComparisonThatIsOwedOutlastsARestartAndTheLogsClosing` |
| C12 | An unconfirmed seal is marked; a pin admits no other end | Holds | `AnAnswerSaysWhetherItRestsOnAnUnconfirmedSeal`, `APinOutranksWhatIsStored` |
| C13 | Damaged state is refused | Holds, but for a whole older copy: known issue | `FileDropsATornSaveAndRefusesDamage`, `ADamagedExportIsRefused` |
| C14 | A shipped `public.json` keeps working | Holds, but after a theft and a new address under 0.4.0: known issue | `SleepersOutliveChangesOfTheAuthority`, `PhoneFindsChangedURLsAndKeepsThem` |
| K1, K2, K3 | The wrappers keep the client's promises | Holds on a desktop and in a browser. Never run on a phone, as the README says | `EachErrorHasItsKind`, `ACallThatEndsStopsWaitingForItsToken`, `sdk/js/test` |
| K4, K5 | The pipeline answers as HTTP does, within its bounds | Holds | `APipelineAnswersAsHTTPDoes`, `LandmarksCountTowardsMemory`, `AGuessChangesTheWaitAndNeverTheAnswer` |
| K6 | The example nginx fails no lookup | Holds | `BehindNginxWithURLsThatChange` |
| K7 | The walk-throughs run as written | Holds | `ReadmeCommandsRun`, `Messenger` |

## The operator's tools

| | Promise | State | Shown by |
| --- | --- | --- | --- |
| O1 | Exit codes, and one object with `--json` | Holds. We also ran 42 commands in up to five ways each, most of them wrong | `usage` |
| O2 | `init` keeps every key, and refuses unsafe changes | Holds | `UnsafeChangesWriteNothing`, `AddingALogChangesNoKeyAndCreatesOnlyThatLog` |
| O3 | An outdated folder is refused | Holds, [since this pass](bugs/restored-secrets-passed-for-an-interrupted-run.md) | `AFolderThatMissedAChangeTakesNoLastingStep`, `AFolderWithNoCertificateOfItsOwnStillAsksTheNodes` |
| O4 | A node outlives bad files, and refuses another's folder | Holds | `ANodeNeverStartsFromAnEarlierRevision`, `ANodeRunsOnlyOnItsOwnFolder` |
| O5 | `import` checks first, and can be repeated | Holds | `BadRecordsAreNamedWithTheirLine`, `input` |
| O6 | `status` exits with 0 only if every log can answer and save | Holds, [since this pass](bugs/three-tests-of-a-logs-health.md) | `AnOutageIsWhatALogCannotBear`, `PageNeedsItsSecret` |
| O7 | Readiness, metrics and alerts | Holds | `ReadinessFollowsTheLease`, `RealCluster`, `AlertsFireWhenTheyShould` |
| O8 | Restarts one at a time pause nothing | Holds | `RollingRestartFailsNoLookup`, `DrainAnswersRequestsInProgress` |
| O9 | Adjacent releases run together | Holds. An old app whose tokens have `lookup_labels` needs an upgrade step | `RollingUpgrade` |
| O10 | `fsck` and `evidence` | Holds | `FsckFailsValuesThatNobodyErased`, `AWitnessesEvidenceIsCheckedOffline` |
| O11 | `reseed` loses nothing | Holds. It refuses in a re-cut of the only cell: known issue | `ReseedingNeedsEveryReplicaAndWitnessToAgree`, `reseed` |
| O12, O13, O14 | Erasure reaches every disk, and stays | Holds | `ErasureSeeds`, `ErasureReachesEveryDisk`, `NoOldDiskOrCopyRevivesAnErasedValue`, `erase_sealed` |
| O15 | `recover` can be repeated, and never chooses | Holds | `RecoverySeeds`, `RecoverFromAFork`, `AnInterruptedRecoveryGoesOnFromASoundCopy` |
| O16 | A recovery hides no loss from a phone that saw the value | Holds for the caveat. The flag on an answer can be lost or false: known issues | `OnlyTheRightNoticeMovesAPhone`, `ALossSurvivesACrashAtEverySave` |
| O17 | Keys rotate while it serves | Holds | `RotationWithNoRestart`, `AnInterruptedRotationIsFinishedByItsRepeat` |
| O18 | The chart | Holds against a control plane. Never run in a container, as the README says | `Chart`, `APermitIsIssuedOnce` |
| O19 | The fleet checks each answer | Holds | `EachRuleCatchesItsBug`, `APlantedLossShowsInTheHistory` |

## Access, limits and formats

| | Promise | State | Shown by |
| --- | --- | --- | --- |
| A1, A5 | Who may ask what; reserved labels | Holds | `RequestsAreCheckedBeforeAnyWork`, `CertificateDoesNotStandInForAToken` |
| A2 | What a token needs | Holds | `WrongTokens`, `OnlyAClaimsExactNameCounts` |
| A3 | `lookup_labels` never stops monitoring | Holds for what the phone was shown, and now hides all else | `ALimitedTokenMonitorsEarlierLookupsThroughAMove`, `ALimitedTokenCannotCountAnotherLabelsVersions` |
| A4 | Token keys are fetched and kept | Holds. After a day they allow only reads | `LastGoodKeysOutlastOutagesAndRestarts`, `KeysThatAreADayOldAuthoriseNoUpdate` |
| A6 | Roles, keys, and no label in logs or metrics | Holds. The last had no test before this pass | `WhoMayCall`, `EachKeyIsOnlyWhereItIsNeeded`, `RealCluster` |
| A7 | Viewers, auditors and the length of replies | Holds | `NodesLetAViewerWatchAndNoMore`, `AnAuditorCanAskForNoLabel`, `AnswersShrinkAlikeWhateverOthersLookUp` |
| A8 | Only listed origins | Holds | `OnlyListedOriginsMayReadReplies` |
| L1, L2 | Input past a limit is refused | Holds | `BadRequestsNeverReachTheBackend`, `AFullLogRefusesValuesAndCanStillBeMoved`, `ABatchCountsEachItemAgainstTheRate` |
| L3, L4 | The order of work under overload | Holds, since [a fix](bugs/a-flood-of-updates-went-before-lookups.md) | `LookupsGoBeforeAFloodOfUpdates`, `UpdatesGoOnBesideAFloodOfLookups`, `AFloodLeavesUpdatesAndOtherTokensTheirTurn`, `NoTokenOrBulkWorkTakesAllTheMemory` |
| F1, F6 | The draft's bytes, in every form and build | Holds | The vectors in `kt`, `ShortBatchExpandsToThePlainAnswer`, `LanesEqualThePortablePath` |
| F2, F3, F4 | Refusals, nonces and batches | Holds | `RequestsAndRepliesTravelWhole`, `UpdateThatTheNetworkRepeatsIsSavedOnce`, `FloodOfBatchesIsAnsweredInPartAndInTime` |
| F5 | Every release opens earlier data | Holds | `AStoreOfTheFirstReleaseIsReadInPlace`, `StateInTheFirstFormatOpens`, `FolderOfRelease020ProvesItsReceipt` |

## Where the documents disagreed

| | One said | The other said | Settled |
| --- | --- | --- | --- |
| 1 | Restore the registrar from a backup | An empty disk refills | The stronger. The help of `fsck` says so. |
| 2 | Leases are fixed | They can be shortened | Fixed: `init` refuses a change. The sequencers' notes now say that they only tolerate one. |
| 3 | No way back to 0.2.0 | A replica has one | The stronger cannot be kept, since nodes of 0.2.0 and 0.3.0 do not talk. The store's notes no longer offer it. |
| 4 | Lookups go on at a leader's loss | About 440 failed | The stronger, by [a fix](bugs/an-election-refused-absent-labels.md). The figure is marked as that of 0.4.0, and has not been measured again. |
| 5 | A repeat is safe | It can replace another device's version | The stronger, by [a fix](bugs/a-repeated-update-undid-a-revocation.md). |
| 6 | A recovery never hides a loss | Some contacts cannot be warned | The stronger for each phone that verified the lost value, and now for any other if a copy has that value. With no copy, nobody knows of it. |
| 7 | A move has no downtime | An interrupted seal stops sign-ups | The stronger, by [a fix](bugs/the-seal-depended-on-its-command.md). |
| 8 | Lookups go before updates | Updates are `urgent` | The stronger, by [a fix](bugs/a-flood-of-updates-went-before-lookups.md): lookups go first, and updates keep a share. |
| 9 | A caveat is reported once | Changes repeat until acknowledged | The stronger, which the code did. |
| 10 | The client trusts only the first configuration | Also its clock, storage and recovery keys | The stronger cannot be kept: no phone judges freshness without a clock, or remembers without storage. The package says so. |
| 11 | Monitoring is retried for two minutes | A failing log gets 5 s | Both, for different things: two minutes for an answer or an overloaded log, and 5 s for one that fails, so that the other logs are checked. The option says so. |
| 12 | `erase` waits for replicas | And for lookup servers | The stronger, which the code did. |
| 13 | One, three or five sequencers | Three or five | All three work, and one is for a trial. |
