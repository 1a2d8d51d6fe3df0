# A recovery needed a sealed log's lost key

N4 and B4, class 3. Found by a tester of this round, a model.

**How it showed.** A sealed log and its successor shared a key service, which was lost. `recover` could not record the sealed log's erasures again. The only way on was `--lost`, which gave up that log's tree, so
sleeping phones were told of a loss that had not happened.

**Cause.** The records name labels by a keyed hash, and the command asked only `secrets/` for the key.

**Fix.** A running replica of the sealed log, or a copy of it, supplies the hashes. `backup check` still rehearses with a key of zeros, and so cannot tell whether the real one is at hand. The backup has the copy.

**Test.** `TestASealedLogsErasuresAreRecordedAgainWithoutItsKey`, which failed without the fix.
