# A recovery misjudged what the trail had erased

**Class 1** (rescue/01, 08, 09, tools/04). Found by the testers of recovery and of the operator's tools, both models.

**How it showed.** Erased values came back: in a sealed log, after the log that held its erasures was recovered from a backup; when two operators' trails could not be put together; and from the
other branch of a fork. In the other direction, a key that was saved within a minute after a failed attempt was replaced by a mark of erasure.

**Causes.** The trail was applied only to logs that were read. Its key was drawn anew in each folder. And it placed an erasure by a position, which means nothing on another branch, or else by the operator's clock plus a minute.

**Fix.**

- For each earlier log that still has replicas, the recovery records again the erasures that the trail covers. The labels come from the sources, which hold them all, and their hashes from the log's key in `secrets/`.
- The trail's key is derived from the operator's key in `config/`. Entries of earlier releases are matched to any `erasures*.key` by its ID.
- An entry notes, for each running log, the time of the head that shows the erasure. A version is covered if it is older than that, or as old and at a covered position.
  Where a log took no erasure, the earliest of the other logs' times and the operator's stands in. There is no slack.

**Argument.** A log's timestamps never fall. So on the erasure's own branch, whatever is older than that head has a covered position, and whatever has a covered position is no younger:
the rule is exactly the position, whatever any clock says. On another branch the times decide. Slack protected only an erasure that had failed, which promises nothing and is repeated at step 9, at the price of confirmed updates.

**Tests.** `TestARecoveryFromABackupKeepsASealedLogsErasures`, `TestEveryOperatorsErasuresOutlastARecovery`, `TestAnErasureOnOneBranchHoldsOnTheOther`, `TestAValueSavedAfterAnErasureOutlastsARecovery`, `TestErasureLogsFromTheLastReleaseArePutTogether`.

**Cost.** Two more calls in each log, for each `erase`. The entry gains an optional field and keeps its version. Release 0.4.0 cannot match new entries, for want of their key.

**A wrong turn.** We first covered whatever was older than the operator's own start time. A laptop whose clock is ahead would then have destroyed a new sign-up.
Then we let the latest of the logs' times stand in, and a tester saw that a log whose clock had run ahead would erase sign-ups in the next (`TestAClockThatRanAheadErasesNothingInALaterLog`).
And we first took the time from a replica's head just before the erasure. The case passed twice and then failed: a log that has just been restored still shows the backup's head. The test now forces that.
Also, a sealed source used to withhold a label if its first version was covered, although it had signed up again in that log. It now asks about the last.

One head for a whole command was [still too coarse](a-recovery-erased-what-an-erasure-had-spared.md).

**What cannot be known.** A backup holds no trace of a later erasure, so a trail that nobody brings is not missed.
