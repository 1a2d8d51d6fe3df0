# A replica claimed partitions that it had dropped

The find recuts/01, class 1. It came with [the re-cut in steps](a-recut-that-waited-was-no-store.md), and was in no release. Found by the recuts tester, a model.

**How it showed.** A replica handed all its partitions over, and could not yet get its new ones. A second revision gave it some of the old ones back. It reported that it kept them, and their only holder deleted them.

**Cause.** Every other step that deletes ends the salvage, and the next one checks the folder afresh. Dropping everything leaves no store to commit, so the same salvage went on, remembering that the folder had passed its check.

**Fix.** Before that drop, the salvage stops holding or keeping anything. A new holder's word also does not count for a partition that it has since found damaged. So the argument's claim holds again: files are removed within a salvage only
here and when it ends, and what it reports as kept has passed a check since.

**Test.** `TestAReplicaDoesNotClaimWhatItHasDropped`. The seeds had missed it because no replica in them stays silent across two revisions.

**Cost.** None.
