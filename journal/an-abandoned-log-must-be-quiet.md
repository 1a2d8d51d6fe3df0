# An abandoned log must be quiet before the new one takes over

## The problem

`recover` refused if a sequencer of the old log answered, and took silence for death. A log that was only cut off from the operator and its witnesses signed nothing more,
but its leader went on granting leases. A phone that lacked the notice then accepted keys that the new log had replaced, until the last head was `max_behind` old.
`TestNoPhoneAcceptsAReplacedKeyFromAnAbandonedLogThatStillRuns` shows that without the fix: the new log takes over after 20 s, and the phone still accepts the old key.

[Earlier attempts](bugs/what-no-guard-can-tell.md) looked for a rule at the old log. There is none, since to that log a recovery looks like an outage of its witnesses, which lookups must outlast.
The old test asked for such a rule, so it is replaced. The party that can wait is the recovery.

## The rule

`Recovery.Publish` records the notice only if, for each abandoned log, one of these holds:

1. The operator names it with `--is-off`, and none of its sequencers, replicas or lookup servers answers.
2. `max_behind` and `max_ahead` have passed since most of its witnesses, each holding a reservation, were closed.

A trial cluster needs neither, because the command has stopped those processes itself.

## Why the wait is enough

A witness that holds a reservation shows that the log reserves, which is never undone without a cold start. Every later head needs a majority of the seats, and each such majority includes
a witness that was closed. That witness refuses, or has restarted and [so lost its seat](only-old-seats-seat-new-witnesses.md). So every head that the log can ever sign was reserved before the closure,
and dated before it. A phone refuses a head that is older than `max_behind`. We add `max_ahead`, since a phone may be that far behind the log's clock and still work.
Only `vouch` could start the log again, and it refuses a log that a fill has left.

**Where the bound lives.** It is in the log's signed configuration, which is fixed for life. A phone takes the smaller of that and the first log's, and no release takes more.
So the wait reads the abandoned log's own configuration, and not today's default. A log that was made with an hour waits an hour, whatever its phones run.

**Whose clock.** The wait runs from the later of the operator's clock and the new log's latest head, to the earlier of the two. One wrong clock can only lengthen it.

The time is in a file of the operator's `recovery/`. A run that lacks the file, or finds the witnesses open, starts the wait again.

## Options

| Option | Verdict |
| --- | --- |
| A third way: most old sequencers confirmed the closure one lease ago | `recover` already refuses while any of them answers, so that way could never be taken. It would also rest on the servers' clocks. Not built. |
| `--is-off` names each sequencer | Replicas and lookup servers outlive their sequencers by a lease, so a wait would still be needed. The word covers the whole log instead. |
| Count from the old log's last head, and not from the closure | The wait would overlap the outage too. But it needs proof that no later head exists, which restarted witnesses cannot give. Not built. |
| Let `--without-witnesses` or `--lost` stand for the word | They say that disks are lost, and not that processes are off. |
| Keep the time in the shared record of erasures | Another operator's folder would inherit the wait. That folder must repeat the fill anyway. |

## Cost

An operator who has stopped the nodes, as step 1 says, adds one flag and waits for nothing. One who cannot reach them waits `max_behind` and `max_ahead` from the start of the fill,
which overlaps the fill and the signing. A log with no witnesses, or whose witnesses are lost, needs the word, since it could sign for ever. A false word brings the bug back.
A run makes up to two more rounds of calls.
