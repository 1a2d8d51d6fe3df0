# Monitoring's limit took over a minute to recover

**Found** by a reviewer, a model, [by reading](../the-outside-cases-and-weakened-tests.md#two-second-readings). It is half of K61.

**Cause.** After an overload, the limit on proofs that wait for one peer grew by an eighth in each period. Monitoring's period is 3 s.

**Fix.** The limit doubles if seven eighths of the proofs were answered within an eighth of their patience.

**Test.** In `TestMonitoringIsTakenAgainSoonAfterAnOverload`, a limit of 4 took 69 s to reach 100, and now takes under 20 s. `TestAnOverloadedPeerStillAnswersAtItsCapacity` passes unchanged. Both use a model of a peer, and no drill has run with the fix.

**Cost.** A limit is lifted sooner in a lull, so an overload that returns may have to set it again.

**What is left.** A proof is still refused if its first peer is full and another has room. There has been no attempt at that.
