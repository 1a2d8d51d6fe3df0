# A local recovery could not be repeated

**Class 3.** Found by the tests that interrupt `recover` at each write, whose author was a model.

**How it showed.** In a cluster that `up` made, `recover --to log3` adds that log, and in the end takes the dead ones out. If it was killed in either change, its repeat exited with 1 and asked for an `init` that the operator had never run.
If it was killed just before it wrote `local.toml`, that file lacked the new log.

**Cause.** The command began with the check that no change of the folder is half made, although it makes two itself. And it judged by the folder whether the log had been added, though the cluster file is written last.

**Fix.** A local run goes on past that one refusal if it is about to add its log, or if the folder already ships the notice for it. Either way its next change of the folder is an `init`, which makes every check itself. It adds the log whenever the cluster file lacks it.

**Test.** `TestALocalRecoveryIsInterruptedAtEachFile` stops the real command at each document in each of its three changes. It takes about 20 s, so it is in `make test-long`.

**Cost.** None.

## Killed at each write

These found nothing else. Each kill meets a first run, since the logs and the files are taken back in between.

| Test | Stops the command at |
| --- | --- |
| `TestAnErasureIsKilledAtEachWrite` | Each write to a log, with one log retired, one sealed and one in a move |
| `TestAnErasureThatCannotBeRecordedErasesNothing`, `TestAnErasureThatIsKilledBeforeItsOutcomeNeverLooksComplete` | The two writes of its record, on real nodes |
| `TestARecoveryIsKilledAtEachWriteToTheLog` | Each write to the target: the heads, records, erasures, copies, doubts and the notice |
| `TestARecoveryLosesPowerAtEachWriteOfItsProgress` | Each write and sync of its own files, followed by a power cut |
| `TestARecoveryFailsAtEachFileOfTheArchive` | Each tile, and the notice |

Our first version of the local test blocked each file twice. Every repeat of an `init` makes a new revision, so both stops fell in the first change, and the last was never reached. It now counts the stops.
