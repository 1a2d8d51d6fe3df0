# Beside erasures, a slow copy started again for ever

The find core/03, class 2. It was a lead from reading the code, until the core tester, a model, showed it on a slow link.

**How it showed.** An erasure has its partition's base rewritten within 15 seconds. A copy that needed longer than that for the file found it replaced, and began
again. With erasures in that partition in every such interval, it never finished.

**Cause.** The donor answered each call from the files that it had at that moment.

**Fix.** It keeps a file open from the call for its first part to the call for its last, or until 15 seconds pass with none. The copier then brings the partition
forward through the journal, which applies the erasure and rewrites the base. Asking for the first part again does not extend the loan, or a copier that found a lent
delta unfit for the new base would have kept it alive by retrying.

**Test.** `TestACopyFinishesThoughEveryCallFindsTheBaseRewritten`. The find's script passes too, but proves less now, since a repair no longer fetches the partitions that are sound.

**Cost.** The blocks of a replaced file, with any erased value in them, are freed only when its copy ends. That is one file for each partition being copied. Not measured.
