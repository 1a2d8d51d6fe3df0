# A check failed for a log that was added later

Found by a tester of 0.6.0, a model, as admitted/19, and known before as part of K56.

**How it showed.** Once step 2 of a recovery had added a log, `backup check` said that a sound backup would fail.

**Cause.** The rehearsal needed a copy of every log in the folder.

**Fix.** It takes the later logs for lost, and names them. It still fails if the backup's last log has lost its cells, since the backup is then known to be out of date.

**Test.** `TestACheckPassesOverALogThatWasAddedSince`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** None.

**The check also failed after a cancelled fill,** as the tools' tester, a model, showed. It asked for `--head`, which it does not have. It now names the backup's own heads, as the operator would.
`TestACheckPassesOverAFillThatWasCancelled` fails without that, and the tester's script passes.
A tester also saw it fail after step 7, on a backup from before the notice's head. It names that earlier head too, and `TestACheckTakesABackupFromBeforeANoticesHead` fails otherwise.
