# Three tests failed on a starved machine

Each took a documented refusal for a failure. None showed a wrong answer.

| Test | What it met |
| --- | --- |
| `TestNodesLetAViewerWatchAndNoMore` | One raw request made no progress for 2 s. A client would have repeated it. |
| `TestADryRecoveryChangesNothingAndARealOneCountsEachLabelOnce` | A lookup ran out of its 750 ms. Beside a load we also saw `migrate wait` exit with 3, twice in two runs, since a replica had missed a lease of 500 ms. |
| `TestASealedLogThatARecoveryLeftStaysWhileAnEarlierOneNeedsIt` | The seal was refused as `behind`, while the new log's only witness took seconds to reserve that head. We read this from the nodes' logs, and did not reproduce it. |

They now repeat a step while it is refused for now, for up to two minutes, and assert what they did before. Nothing restarts a node, so one that a dry run had stopped would still fail its test.

We ran two copies of each, with the race detector, beside 16 busy loops on two cores. Four of the six passed after the change. In the other two, which shared a process, whole clusters answered nothing for two minutes, and no sensible limit covers that.

## Four more

Whole runs of the tests beside other work later failed four more, each on a refusal for lack of time. `TestStatusCountsFrozenLabels` and `TestStatusOrLookupNoticesThatPhonesCannotConnect` now repeat such steps too.
`TestRepliesFindTheirOwnSearches` was meant to shed nothing, but a piped request's wait is judged by the clock, so its host's clock now runs slowly. Nobody else has checked those three changes.
`TestAnswersTooLongToCopyArriveWholeAmongShortOnes` found its peer silent for two seconds at a load of 400, and is unchanged.

## The tests starved themselves

We had blamed other work, until three more failed with nothing else running. Go runs one test for each core, so `internal/cli` alone had 32 clusters under the race detector at once.
Its tests took 4,123 s in all, against 973 at a93a3cae, and one `keyferry up` took 56 s. We did not find what tipped it. `make test` now runs seven of a package's tests at once on 32 cores. Those then took 537 s in all, and the whole passed in 257 s, against 404.
