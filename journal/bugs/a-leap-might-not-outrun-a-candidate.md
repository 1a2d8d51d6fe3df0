# A leap of 1,000 terms might not outrun a silent candidate

One of N18's gaps, class 1. The journal had called it a bound and not a proof, and the model that listed the known bugs picked that up. The fork is argued. Only its first step is shown.

**How it could show.** Of five sequencers, one that starts while a peer is silent raises the others' terms by 1,000, so that no vote which it has forgotten can still count. We had thought that a candidate needed
1,000 lucky pre-votes to get further ahead. But another node's leap may reach only some peers. Such a peer is then 1,000 ahead at once, and a pre-vote does not raise the term of the node that grants it. So X can
campaign in term t+1,001 with the help of C, which is still in t. A votes for X, and its disk goes back. A leaps to t+1,000 with B, C and D, and can vote again in t+1,001, while X's request is still on its way to C.

**Fix.** A node ignores a pre-vote for a term more than 500 beyond the one on its disk.

**The argument.** A candidate in term T had pre-votes from a majority, or was handed the office by the leader of T-1. So a majority have T-500 or more on disk. Leaving out the node that restarts and the one that
may be silent, one of that majority answers the survey, and the leap then passes T. A candidate that is ignored is not lost: when another campaigns, its refusal carries the higher term.

**Test.** `TestNoPreVoteIsGrantedBeyondTheReachOfALeap`.

**Cost.** At most one more round of an election, after a leap that reached only some. Not measured.
