# A mover of 0.5.0, and a log that a recovery cannot close

Both were found by reading.

## A mover of 0.5.0 stalled a move, and `status` did not say why

Replicas give such a mover no published label, since it would drop the revision. That stall is the safe outcome, but only the mover's own log named the cause.
`status`, `migrate wait` and the dry run of `migrate start` now name any mover of an earlier release once its log reserves, which is when revisions can begin.
They do not ask whether a label has one yet, since any import or row can add one in the middle of the move.
`TestAMoverOfAnEarlierReleaseIsNamedOnceItsLogTakesRevisions` covers the rule. It has not been tried against a real mover of 0.5.0.

## An abandoned log can go on signing

A log that does not reserve needs no witness's word for a head. So if it still runs where it reaches no closed witness, it goes on. A stopped one starts again if a colleague
vouches for it while every node that has the recovery's note is down.

| Option | Verdict |
| --- | --- |
| Stop a log that reaches no witness | That is what `keyferry reserve` turns on. Before it the witnesses may run 0.5.0, and the log must be able to roll back. |
| Have `vouch` wait for the later logs | A blackout looks the same, and a successor that is lost would keep a sound log down. Silence must not block the way out of a disaster. |
| Require `--without-witnesses` to recover a log that does not reserve | It stops no log, and the operator has no other way on, since a dead log cannot begin to reserve. |
| **State the limit** | Chosen. |

In both cases, everything that the log or the colleague can reach is as it would be with no recovery. So no rule can stop the log there and still let it run in an ordinary outage.
The loss is not hidden: a phone's head beyond the notice's end is reported as lost, as after any recovery from a backup. [Security](../../docs/security.md#assumptions) states the limit.
