# A reseed leaves accounts frozen

Found by the fence's tester, a model. Class 2. **It is open,** and release 0.7.0 has it too.

**How it shows.** A lookup server dies in a move, and the log is then reseeded. The accounts that were frozen, 6 and 10 of 120 in two runs, take no updates until that server returns or is declared off. `status` names it.

**Cause.** The replicas do not record what was cleared, so a reseeded log clears only the swept ranks.

**Why it does not clear up to the fence.** That is safe if the fence was [forewarned](restarted-voters-leave-accounts-frozen.md). But an epoch that a leader of 0.7.0 ended, or that needed a voter of 0.7.0, was not,
and its ranks may have lost their clearance. A reseed cannot tell the two apart, since the record was in the sequencers' state. The replicas would have to store it, and give it to `reseed` with their tips. We did not build that.

**Test.** `TestNoAccountStaysFrozenAfterAReseedInAMove` is expected to fail.
