# A sequencer missed a closure that was within the log's reach

Both faults were leads of the guards' tester, a model. In the fourth part the tools' tester, a model, showed the first on real processes, and the fixer, a model, reproduced both in the simulation.

## The heir of a closed log granted leases

**How it showed.** Only the leader could reach the witnesses. It heard of a closure, and lookups were refused. When it was killed or stopped, its heir served them again.

**Cause.** Each sequencer knew only what the witnesses had told it directly. [The last fix](a-restarted-sequencer-forgot-a-closure.md) guarded one kind of hand-over, and no election.

**Fix.** A sequencer asks each witness that its last poll did not reach through the other sequencers too.

**Argument.** The peer asks the witness during the call, and keeps nothing. So every answer in a poll was read after that poll began, and within its two seconds, as before. The rule that joins a poll to what is known is as if the link had been whole.
Only the watch for a closure uses relayed answers. A leader that missed a cancellation now hears of it that way, with no hand-over. Reservations, seats, cold starts and the choice of an heir still need direct answers. A sequencer of 0.6.0 does not know the call, which counts as silence.

**What we did not do.** The tester suggested that the leader pass its verdict on. Two verdicts have no order, so a stale one could close a log after a cancellation, or open a closed one.

**Test.** `TestAClosureOutlivesTheOnlySequencerThatReachedTheWitnesses` fails without the fix.

The tester's script passes for a kill and for a stop. The fixer of disks, a model, reviewed both changes by reading. Seeds 55400000 to 55400039 of `TestWitnessSeeds` and `TestRecoverySeeds` pass, but only the two new tests aim at these faults.

**Cost.** None while the witnesses answer. Of three sequencers, each causes four more small calls a second for each silent witness. If a peer is dark too, a poll lasts its whole two seconds, as it does beside a dark witness.

## A second closure was no news

**How it showed.** A witness missed a cancellation, and was outvoted. A second recovery closed it again, with another that the sequencers could not reach. The log went on granting leases until it was closed for good.

**Cause.** Both closures looked the same.

**Fix.** A witness draws a stamp each time that it is told to close its log. A stamp that differs from the last one heard is news, like a first closure.

**Argument.** This only adds refusals, and only after an operator's call to that witness. Most witnesses outvote it as before. No file changes, and 0.6.0 neither sends the field nor reads it.

**Test.** `TestAWitnessThatMissedACancellationCanCloseTheLogAgain` fails without the fix.

**Cost.** None.

## What is left

A sequencer needs one poll to hear of a closure, or two if its link has just failed. A leader that dies within those seconds takes the news with it.
Stamps are not stored, so the second closure is still no news if the witness or the sequencer restarts between that closure and the next poll. A closure for good is news in any case.
Both are then [the rest of K40](what-no-guard-can-tell.md): a leader that has not heard of the closure.
