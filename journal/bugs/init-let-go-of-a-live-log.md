# `init` let go of a live log, and never of a useless one

Cases operator/10, class 1, and operator/01, class 2. Found by the operator tester, a model.

## How it showed

With a tenth of the accounts moved, a cluster file said `sealed = true` and left the old log's nodes out. `init` told the operator to delete them, and `status` called the log retired.

The other way round, a successor with a window that phones refuse could be added, but neither moved to, corrected nor removed.

## The cause

`init` judged a change by the two files alone. Only the logs know whether one has been sealed, retired or introduced.

## The fix

A revision that removes a log's sequencers, its last cell or the whole log first asks the logs that stay:

| To remove | They must hold |
| --- | --- |
| The sequencers | Its final head, or a notice that sends phones to a later log |
| The last cell | Such a notice and no final head; or the final head, and the record that it or a later log has retired |
| The last log | No record of a successor in its predecessor, by that log's own answer, and no notice for it in the folder or in the log itself |

Silence refuses these, and no other revision asks. `init` also holds a new log to the bounds of every log before it, since an app may ship any of them. `migrate start` does the same, which settles the lead
that a second move checked `max_behind` against the middle log only. `status` reports an outage for a log that signs no more while no later log records its end.

## The argument

Each record that frees nodes is written once and never taken back, so an answer from any replica, however old, is enough. Logs retire oldest first, so a later log's retirement proves an earlier one's, whose own record may
have gone with the log that held it. The one answer that rests on absence is that no successor is named, and a replica gives that only from a head that was the latest during the call. A `migrate start` from another
folder could still follow that answer. Nothing is deleted by then, the secrets keep the log's keys, and putting the log back in the file restores it.

A local cluster that is wholly stopped is not asked about sequencers or cells, since `up` is what would start the logs, and it deletes nothing. There `status` tells. It cannot drop a whole log.

## Tests and cost

The script `release`, `TestASuccessorWithAWrongSettingIsReplaced`, and a row in `TestUnsafeChangesWriteNothing`. Those revisions now need a machine that reaches the cluster.

## Bugs of this fix

The commands tester, a model, found these within the hour. The first two are class 2, and the rest class 3.

A sealed log that lost its disks could neither retire nor leave the file, so `erase` and `status` exited with 3 for good (commands/04). We did not let silence release it: replicas that are only stopped look the same, and deleting them
leaves no archive for new installations. The refusal now names `init --lost NAME`, which still needs the final head in a later log, and is refused if the replicas serve the whole log. The case's script runs `init` without that word, so it
still fails. Its replacement takes the flag from the refusal, wants the same of `erase`, and also that `status` passes and the next log moves and retires. It passes. `TestASealedLogThatIsLostCanLeaveTheClusterFile` and the script `release` show it.

After a successor was replaced, the registrar could save no statement until it restarted (commands/05). A cohort's series had noted the successor's name at enrolment. It now steps back if that log has left the layout, which it can do
only before it holds any of the series. `TestStatementsGoToTheLogThatReplacedTheSuccessor` shows it.

Any later notice released a sealed log's cells, though such a log can now have a receipt (commands/06). A recorded final head now outranks a notice. That was not enough: the abandoned log had no cells, and so passed for a later log that had retired. Only the record counts now. The script `receipt_after_recovery` shows it.

A log that was dropped could be put back under its name after its bundles were deleted, and never started, since keys that were used get no second empty log. That is now refused unless one of its sequencers runs or still has its data.
And `status` gave no cause for a move that the movers hold because a recovery has filled the new log. It now does (`TestALogThatARecoveryHasFilledIsAnObstacle`).
