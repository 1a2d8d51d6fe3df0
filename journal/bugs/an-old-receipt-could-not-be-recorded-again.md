# A receipt of 0.2.0 could not be recorded again once its log had gone

**Class 3.** Found by a model, in [the check of earlier releases](../earlier-releases.md), when that first went on to remove the old log's nodes before the upgrade.

**How it showed.** `receipt verify` exits with 1 for a folder of 0.1.0 or 0.2.0, and says to record it again. That failed with "has no replica left in the cluster file to ask", so the receipt of a finished retirement could never verify.
Release 0.4.0 could not record it either, but only warned.

**Cause.** `receipt record` asked each sealed log for the proof of its seal. What the first format lacks comes from the running log.

**Fix.** For a log with no cells, it takes that proof from the folder that it is renewing. The whole file is verified before it is written, as before.

**What is left.** The folder has no seal of a later log, so it must be renewed before the next log's nodes go too.

**Test.** `TestAFolderOfTheFirstFormatIsRecordedAgainAfterItsLogHasGone`.

**Cost.** One small file is read.
