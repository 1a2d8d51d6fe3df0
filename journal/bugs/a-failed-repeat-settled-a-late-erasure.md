# An erasure that failed in the next log settled a late trail

guards/02, class 3. Found on real processes by the tester of the guards, a model.

**How it showed.** A revived value had moved on, so the operator was told to erase its label again. The next log was down, and `erase` exited with 3. `erasures` and `migrate start` then exited with 0, while that log served the value.

**Cause.** `TrailIndex.Preceding` took an erasure for a repeat if the filled log took it, and asked nothing of the other logs.

**Fix.** Only a repeat that completed counts. We had meant to ask only that no later log failed in it. But a folder that lacks the next log lists no failure there, and a sealed log or one server can miss it too.

**Test.** `TestALateTrailIsNotSettledByAnErasureThatMissedTheNextLog`. The case also passes on a deployment of `init` and `node`.

**Cost.** A repeat before step 9 exits with 3, so it no longer lets a move start. That step already says to repeat it.

## A failed erasure was blamed on the recovery

A lead, class 3, which repeated on real processes. An `erase` failed while the new log was down, from a folder that still had the dead log's nodes.
`erasures` and `migrate start` said that the recovery had been made without it, and to repeat the recovery.

The refusal stays: the value is served, and only clocks could say that the attempt is younger than the recovery. An erasure that did not complete now has a message of its own, which says to repeat it or give it up.
`TestAnErasureThatFailedAfterARecoveryIsNotBlamedOnIt` fails without that.
