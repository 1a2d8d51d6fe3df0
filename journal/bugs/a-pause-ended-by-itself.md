# A pause ended without `resume`

Cases operator/02 and record/04, class 3. Found by the operator tester and the record's tester, both models. It also settles two leads about `migrate start`.

## How it showed

A `migrate pause` and a `migrate start --rate` at the same moment both succeeded, and the move went on. A paused move also set off again after `reseed`, with no limit on its rate.

## The causes

Each command read the plan, changed one field and sent the whole plan back. And the replicas, from which `reseed` rebuilds the sequencers, know the fence but not the plan, so `reseed` made one up that was not paused.

## The fix

A command now sends only the fields that it changes. The leader takes one such call at a time, reads its committed plan, and proposes the result as the Raft command that it always did, so sequencers of 0.4.0 apply it alike.
A proposal whose caller has given up may still be in the Raft log when the next is worked out, but it comes earlier there and was never acknowledged. The command falls back on the old call only if the leader itself says that it
lacks the new one. The refusal of an unknown call would not do, since in a mixed cluster it may come from a follower.

`reseed` leaves any unfinished move paused, and says so.

Two leads were true. `start --rate` was refused while the new log was down, which is just when one may want it. A change that sends no further label now asks nothing of the new log. And `--rate 200000` was accepted and
then capped in silence, so the dry run promised half the time. It is refused.

## Tests and cost

`TestAPauseAndAChangeOfRateAtOneMomentBothHold`, `TestReseedingEndsNoPause`, `TestAMoveCanBeSlowedWhileTheNewLogIsDown` and the script `dry_run`. The operator in `TestReseedingDuringAMove` now resumes the move, as the manual says.
After a reseed, a move that was running needs `resume`.
