# The budget kept a leader that the cells could not reach

K25, class 2, which [the budget's own entry](../when-a-leader-hands-over.md) admitted as its price. After eight elections in a minute, a leader that was then cut off from the cells stayed for up to 64 s.

**Cause.** The budget is for changes that cure slowness, since load may follow the lead. It also held back a change that would end an outage.

**Fix.** Four times the usual evidence needs no budget: sixteen rounds in a row, with no head, in which a follower reached the cells and the leader did not.
We did not exempt the backstop on progress. It asks for no evidence that the heir would do better, so it would pass the lead round every ten seconds under any lasting fault.

**Safety.** This changes only when Raft is asked to transfer the lead.

**Test.** `TestALeaderThatTheCellsCannotReachHandsOverAfterManyElections` failed on all four seeds, and now gets three heads within 16 s.

**Cost.** A fault that follows the lead, and stops all heads, can change the leader every ten seconds.
