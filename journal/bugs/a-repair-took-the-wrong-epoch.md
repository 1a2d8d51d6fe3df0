# A repair was given a later epoch than it asked for, and waited for ever

**Class 2, made and found in this round,** by seed 183 of `TestDiskSeeds` in CI. Not shown on real processes.

**How it showed.** After three quick re-cuts of an only cell, two replicas said "the sources differ about epoch 45" for good, and the log stood. Nothing was lost.

**Cause.** A repair must put an epoch that it may have voted on into its new journal. It asked by the function that walks across gaps, which settles for the feed that starts soonest and asks the sequencers only
if there is none. Every holder of one piece had just restarted its journal at the next head, so epoch 46 came back, and was rightly refused.

**Fix.** If the replicas' feed starts later, that epoch is asked of the sequencers.

**The argument.** The sequencers' epoch is taken only if its chain is the one that the replicas' next epoch continues, so restored sequencers cannot put another in its place. The earlier checks follow too.
Our first fix lacked that comparison, and we argued that it trusted nothing new. A reviewer, a model, showed by reading that it did, and proposed this one. No test has restored sequencers here.

**What is left.** If the sequencers have trimmed it too, or the replicas' feed starts later still, the replica waits. We have not seen that. Choosing the later head would be the general cure.
The reviewer also saw an older gap, only argued: when no replica has any feed, the sequencers' epoch is not compared with the one that this replica voted on. It takes restored sequencers that have ended another epoch.

**Test.** `TestARepairTakesAnEpochThatNoJournalHasFromTheSequencers` runs that seed. A seed changes its meaning with the code, so this wants a test that builds the state directly.

**Cost.** One call, in that case alone.
