# A superseded witness stayed ready

**Found by** a model that reviewed the reservations (K34).

**How it showed.** A witness whose seat had gone to its clone went on passing `/readyz`, and logged nothing.

**Cause.** It asked about its seat only until it first had one.

**Fix.** It asks again whenever it sees four heads signed past its last reservation. If it has no seat, it says so in its log and is not ready. It is ready again if it gets the seat back.

**Argument.** Only readiness reads `Joined`, so no vote, seat or lease changes.

**What failed.** At first it believed any one sequencer. The tester of the fixes to voting, a model, made a seated witness flap with one follower that was cut off. It now takes most of them, as `TestOneStaleSequencerDoesNotMakeAWitnessUnready` requires.

**Why it does not exit.** With two processes at one address, the leader's connection decides which is seated, and it may change. Each could then find itself superseded in turn, and both would stop.
Stopping would prevent no fork either. A witness that can notice the loss of its seat holds a head past every backup in which it has that seat, and so halts such a restore.

A sealed log's superseded replica also keeps running. That log takes no votes, and may have no sequencers to tell it. By reading, the replica is one more copy that nobody is sent to, under the same rules for erasures as the others. We changed nothing there.

**Test.** `TestAWitnessWhoseSeatHasGoneToItsCloneIsNotReady` fails without the fix.

**Cost.** A witness that the leader passes over makes four small calls in each period. Any other makes none.
