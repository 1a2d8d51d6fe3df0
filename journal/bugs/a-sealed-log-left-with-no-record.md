# A sealed log left with no public record, or past the brake

Found by a tester of 0.7.0, a model, as restore/12 and restore/15.

**How it showed.** Seconds after a seal, with no device closed, `init --lost` let the log go and recorded nothing. A stray `local.toml`, or release 0.6.1, recorded a receipt with no override.
And five of six devices counted as nine of ten, since four were in two cohorts.

| Cause | Fix |
| --- | --- |
| `--lost` took the operator's word in private. | `init` first records a signed `Loss` in the newest log, under the new topic `lost`, which seals and recoveries carry on. It writes the proof beside the receipts, and `receipt verify` shows it. |
| A file's name made a cluster a trial. | The secrets are marked when `keyferry up` draws the first keys, and no later run can add the mark. |
| Only the command had the brake. | Every release needs the registrar's draft to record a receipt. The call has a new name, and the old one returns only a receipt that is recorded already. |
| The brake summed over cohorts. | It merges the evidence's sorted files, and so does `receipt verify`. |

I considered checking the brake at the replicas. They would have to tell a new receipt from one that a seal or a recovery carries, and could not count devices without the evidence.
Refusing a key that another cohort has would not have mended cohorts that are enrolled already.

**Tests.** `TestASealedLogThatIsLostCanLeaveTheClusterFile`, `trial.txtar`, `TestAnEarlierProgramGetsNoDraft` and `TestADeviceInTwoCohortsCountsOnce` failed with the four fixes taken out.
`TestCountAgreesWithASet` and `TestALossVerifiesOnlyAsItWasRecorded` cover the new code. Both outside scripts and their controls pass.

**Cost.** A trial that an earlier release made has no mark, and so needs `--override`. `init --lost` needs the newest log to take a write. The brake is now applied after the evidence has been fetched,
and a receipt with several cohorts is read once more, in 8 MiB.

**Not done.** An `init --lost` by the program of 0.7.0 still records nothing. It asks no server for leave, and a format that it refused would also stop the nodes of 0.7.0 in a roll.
