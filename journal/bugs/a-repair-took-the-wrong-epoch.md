# A repair was given a later epoch than it asked for, and waited for ever

**Class 2, made and found in this round,** by seed 183 of `TestDiskSeeds` in CI. Not shown on real processes.

**How it showed.** After three quick re-cuts of an only cell, two replicas said "the sources differ about epoch 45" for good, and the log stood. Nothing was lost.

**Cause.** A repair must put an epoch that it may have voted on into its new journal. It asked by the function that walks across gaps, which settles for the feed that starts soonest and asks the sequencers only
if there is none. Every holder of one piece had just restarted its journal at the next head, so epoch 46 came back, and was rightly refused.

**Fix.** If the replicas' feed starts later, that epoch is asked of the sequencers.

**The argument.** They were already its source when no replica had any feed, and the same checks follow: it must continue the chosen head's chain, and all pieces must have one header. Nothing more is trusted or deleted.

**What is left.** If the sequencers have trimmed it too, or are gone, the replica still waits. We have not seen that. Choosing the later head would be the general cure.

**Test.** `TestARepairTakesAnEpochThatNoJournalHasFromTheSequencers` runs that seed. A seed changes its meaning with the code, so this wants a test that builds the state directly.

**Cost.** One call, in that case alone.
