# A superseded witness stayed ready

**Found by** a model that reviewed the reservations (K34).

**How it showed.** A witness whose seat had gone to its clone went on passing `/readyz`, and logged nothing.

**Cause.** It asked about its seat only until it first had one.

**Fix.** It asks again whenever it sees four heads signed past its last reservation. If it has no seat, it says so in its log and is not ready. It is ready again if it gets the seat back.

**Argument.** Only readiness reads `Joined`, so no vote, seat or lease changes.

**What failed.** At first it believed any one sequencer. The tester of the fixes to voting, a model, made a seated witness flap with one follower that was cut off. It now takes most of them, as `TestOneStaleSequencerDoesNotMakeAWitnessUnready` requires.

**Why it does not exit.** With two processes at one address, the leader's connection decides which is seated, and it may change. Each could then find itself superseded in turn, and both would stop.
Stopping would prevent no fork either. A witness that can notice the loss of its seat holds a head past every backup in which it has that seat, and so halts such a restore.

**Test.** `TestAWitnessWhoseSeatHasGoneToItsCloneIsNotReady` fails without the fix.

**Cost.** A witness that the leader passes over makes four small calls in each period. Any other makes none.

## A sealed log's superseded replica still runs

A replica hears of its successor only from the sequencers, with which it registers in order to vote. A sealed log takes no votes.

**The attempt.** In the fourth part we had a sealed log's replicas register too. In the simulation the original then stopped, but only while the sequencers ran, and the runbook lets those go after the seal.
With them stopped the original ran on, and its sound successor warned again and again that it could not join. We did not land it. Replicas could instead register with each other, which is a new protocol that we did not build.

**What it costs to leave.** In that simulation an erasure that the operator could send only to the clone had also left the original's disk a minute later. One that is cut off keeps the value, like any disk that has been replaced.

`TestASealedLogsReplicaStopsOnceItsCloneHasItsAddress` is an expected failure.
