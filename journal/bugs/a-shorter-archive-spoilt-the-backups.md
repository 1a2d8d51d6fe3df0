# A recovery to an earlier head spoilt the backups

**Found** by the operator's tester, a model.

**How it showed.** After a second recovery ended a log sooner, every `backup` kept the longer tiles and failed. Its advice, to put those back, made the archive unreadable to phones.

**Cause.** The backup assumed that an archive's files only grow. A recovery rewrites the last tile of each level under the same name.

**Fix.** A changed file is taken if the folder's archive of that log verifies as a whole, against its notice or its seal. Between the fill and the notice it does not, so the earlier tiles stay, and the message says to finish the recovery first. Letting phones read a longer tile would not help the apps that have shipped.

The tiles are still rewritten before the notice, and `--cancel` does not put them back. That is in the known issues.

**Test:** `TestAnArchiveShrinksOnlyOnceANoticeEndsItsLogSooner`.

**Cost.** A run reads a log's whole archive again for each of its files that has changed.
