# A repeat undid a revocation, because the copy was an earlier value with no outcome

Class 1. Found by the search for dishonest logs at seed 5,317,939, once in 130,000 seeds, and then shown on a running cluster.

**How it showed.** A phone sends A and then B for one slot, and hears of neither. B is saved. Another device revokes it by writing A's bytes, and the log is retired or recovered before the phone looks. The phone's repeat of B saved it again.
In the seed, A was the value that the label had anyway, and a recovery lost B.

**Cause.** The copy had a value that the phone had sent, so it took that for the slot's content. A value that arrives late overtakes none that was offered after it, so B seemed never to have been saved. But nobody had seen the slot.

**Fix.** A copy from a log that was not read to its end overtakes every attempt but the one for its own value. The repeat of B conflicts, with `MaybeSaved` set, as the manual says of a slot that cannot be traced.

**Argument.** It only turns a send into a conflict, in a case where any other copy already did.

**Why the walk missed it.** Its reference had the same mistake, and now has the stricter rule.

**Tests.** `TestARepeatConflictsWithACopyOfAnEarlierValueWithNoOutcome`, and the seed in `TestSeedsThatOnceHidALie`.

**Cost.** One conflict for such a phone if A really was saved. No request, and no new format.
