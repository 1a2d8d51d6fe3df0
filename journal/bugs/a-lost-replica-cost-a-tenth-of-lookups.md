# One lost replica of a lookup cell cost a tenth of all lookups

**Found** in a run on 500 machines, and reproduced on ten processes by a tester, a model.

**How it showed.** With two lookup cells of five at four fifths of their capacity, killing one replica cost 7 to 17% of the lookups.

**Cause.** Both cells were cut alike, so one replica got all of the lost one's lookups. It had cached none of their trails.

**Fix.** Second holders fill trails, new cells are staggered, and edges pass load from neighbour to neighbour. [The decision](../a-lost-replicas-lookups.md) has the figures, the costs and what is left.

**Tests.** `TestALabelsSecondHolderNeedsNoKeeper`, `TestALostReplicasLookupsSpreadOverMany`, `TestNoLostReplicaAddsMuchToTheBusiestAndItsReturnUndoesAll` and `TestNewLookupCellsAreStaggeredInTheFourthFormat`.
The second had even cuts written into it, and now takes those that `init` gives. Its limit is the same.
