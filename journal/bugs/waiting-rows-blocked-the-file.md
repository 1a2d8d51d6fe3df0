# Waiting rows blocked the file

**Found** by a tester, a model: publish/07. With the new log down, rows after the first 24 batches were never sent.

**Cause.** A batch held its slot until each of its rows had an outcome.

**Fix.** Waiting rows are read again in a later pass over the file.

**Test:** TestRowsThatWaitHoldUpNoLaterRow. It fails with the fix taken out.

**Cost,** not measured. Two bytes for each line, and a reading for each pass.
