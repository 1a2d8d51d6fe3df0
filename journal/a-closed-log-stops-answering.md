# A closed log stops answering

## The problem

A recovery closes the abandoned log at its witnesses. That stopped only the reservations. If the log still ran, its leader went on granting leases, so a phone that had not
heard the notice was given values that the next log had replaced, until the last head was older than `max_behind`. A log from 0.5.0 that did not yet reserve went on saving updates, which were then lost.
Both were found by reading. `TestAClosedLogThatStillRunsGrantsNoLease` and `TestAClosedLogThatDoesNotYetReserveStopsSigning` failed before the fix.

## The rule

Every sequencer asks the witnesses for their state once a second. It takes the log for closed if some witness last said so, and those that now say it is open are no majority.
A leader that takes the log for closed ends no epoch, admits no write and grants no lease.

A recovery closes most witnesses, so no majority is open. A cancellation opens most, so a witness that missed it stops nothing while those answer. The rule only withholds heads and leases, so it cannot cause a wrong answer.

## Options

| Option | Outcome |
| --- | --- |
| The leader goes by the answers to its reservations | A log that does not reserve has none. A new leader would also grant a whole lease before its first answer. |
| Commit the closure through Raft | Sequencers of 0.5.0 cannot read a new command, and those are the logs that do not reserve. |
| Grant a lease only while most witnesses answer | It would also cover a log that is cut off from them. But every outage of two witnesses would stop lookups after two minutes, and not after an hour. |
| Halt the log | `recover --cancel` must be able to undo it. |

None of those was built.

## What is left

Servers keep the leases that they hold, for two minutes by default. A log that does not reserve may sign for up to three more seconds.
A sequencer that has reached no closed witness since it started knows of no closure. If its log reserves, it signs nothing, and its answers are stale and dated, as in any outage of witnesses.
If the log does not reserve, it goes on, so the operator must still stop it.
