# A repair was given a later epoch than it asked for, and waited for ever

**Class 2, made and found in this round,** by seed 183 of `TestDiskSeeds` in CI. Not shown on real processes.

**How it showed.** After three quick re-cuts of an only cell, two replicas said "the sources differ about epoch 45" for good, and the log stood. Nothing was lost.

**Cause.** A repair must put an epoch that it may have voted on into its new journal. It asked by the function that walks across gaps, which settles for the feed that starts soonest and asks the sequencers only
if there is none. Every holder of one piece had just restarted its journal at the next head, so epoch 46 came back, and was rightly refused.

**Fix.** If the replicas' feed starts later, that epoch is asked of the sequencers.

**The argument.** The sequencers' epoch is taken only if its chain is the one that the replicas' next epoch continues, so restored sequencers cannot put another in its place. The earlier checks follow too.
Our first fix lacked that comparison, and we argued that it trusted nothing new. A reviewer, a model, showed by reading that it did, and proposed this one.

**What is left.** If the sequencers have trimmed it too, or the replicas' feed starts later still, the replica waited. It now [chooses the later head](../no-repair-for-being-slow.md).

**Test.** `TestARepairTakesAnEpochThatNoJournalHasFromTheSequencers` builds that state, with honest sequencers and with restored ones. It fails if either the call or the comparison is taken out. At first it only ran the seed.

**Cost.** One call, in that case alone.

## A repair could exchange a vote

**Class 1.** The same reviewer argued it, and a model then showed it in a test of the store. It needs restored sequencers that have ended another epoch of the same size.

The repair checked that the epoch continues the head, and that its pieces agree, but not that it is the one in its own journal. It asks its own folder last. So it took the other epoch from any replica that had it, which is wider than was argued, or from the sequencers
if it had handed all its partitions over. It would then have voted twice for one size, and the first epoch may have had a head.

**Fix.** The epoch must have the chain of the replica's own, or the repair waits and says so.

**The argument.** It only refuses. An open store in that state takes nothing either. If the log goes on without this replica, the repair chooses the later head and needs no such epoch. An epoch that a reseed retracts cannot hold it up, since that takes every replica's store to be open.
If the record itself is damaged, there is nothing to compare, and the replica is one with an old disk, which must earn its vote again.

**Test.** `TestARepairTakesNoOtherEpochThanItVotedOn` fails in both ways without it. **Cost.** None.
