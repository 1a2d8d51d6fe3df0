# A recovery passed over inputs that it could not use

**Class 1** (rescue/13, argued/02 and N9), **2** (rescue/10) and **3** (argued/16, 17). Found by the testers of recovery and of argued gaps, both models.

**How it showed.** A mistyped `--copy` was skipped in silence, and the spare, a backup, set the head. From a folder older than the second log, `recover` stepped back over
every tombstone and made revoked keys current. A sealed log with no copy at hand got no tiles, so no sleeper could prove its head, and no later run would add them.
`--lost old` in the middle of a move was refused. A refusal in a local cluster left the old log stopped.

**Cause.** One habit: what could not be read was taken for nothing. Errors from opening were kept only to explain a missing partition, a tombstone for an unknown log was
treated like one for a lost log, and a missing copy was assumed to mean a retired log.

**Fix.** The plan accounts for each input before the first write, and the dry run shares that code (`prepare`).

- A copy that will not open stops the command. So does one under `nodes/` on which a node runs, unless the end is the log's final head. Only a folder with no store in it is passed over.
- Every log that a tombstone, a successor record or a notice names must be in the layout. Only records at or before the chosen head count, so a thief cannot block a recovery.
  `--lost ID` gives such a log up. The notice then lists it with size zero, so every phone is told that keys may have come back.
- Each end's tree must be in the archive's folder, in a copy or on a running replica. Every run exports what the folder lacks. `--lost` for a log whose labels are all in a later one gives up
  the tree, and keeps the end.
- A plan may have no source. A local refusal starts again the nodes that were running, which is safe because `Refusal` marks only failures before the first write.

**Tests.** `TestACopyThatWillNotOpenStopsARecovery`, `TestAnOutdatedFolderCannotRecoverOverAMove`, `TestASealedLogsTreeReachesTheArchive`, `TestTheMovedAccountsOutliveAnOldLogThatIsLost`
and, for the local restart, `TestRecoverFromAStolenKey`. The first four run in the simulator, for which the fill's senders moved from `errgroup` to `host`.
`TestAnInterruptedRecoveryGoesOnFromASoundCopy` had expected a damaged spare to be skipped, which was the bug. It now expects the refusal, and then the same success without that copy.

**Cost.** The check parses each tombstone, and hashes each label once more for each key of the trail. Not measured.

**What cannot be known.** A folder and a copy that are both older than the move agree with each other, and nothing at hand contradicts them. The head's time, which the dry run now prints, is the only sign.

**A folder with no `public.json`** (class 3, seen by the tester of the runbook, a model) passed the dry run, and failed at step 7 after the notice was recorded. A repeat with the file finished it. The command now refuses at its start:
`TestARecoveryIsRefusedAtOnceInAFolderThatCouldNotShipIt`.
