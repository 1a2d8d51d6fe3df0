# A lagging follower cell kept accounts frozen

Found by the lookup servers' tester, a model, as serving/02.

**How it showed.** With one follower's disk hung in the new log, labels stayed frozen for 40 s in place of five, and their updates failed.

**Cause.** A mover gives work to follower cells, but asked only the voters how far they had come.

**Fix.** It also asks the followers of each log's first pool, and passes over one that lags. Only the choice of cell sees their answers, so a follower still sets no pace. A piece that has fallen back on a later pool of a large log is not covered.

**Test.** `TestOneSlowFollowerCellKeepsNoLabelsFrozen`: 42 labels were frozen on average before, and seven now. Our first test timed the move, and passed without the fix, since other pieces go on meanwhile.

**Cost.** A status call to the replicas of up to 32 more cells at each look. A dark follower lengthens a look as a dark voter does.
