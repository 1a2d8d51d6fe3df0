# A failed erasure missed its moved copy

Found by seed 200 of the first `TestBackupSeeds`, the only failure in 400 seeds. A reviewer, a model, had once seen the same refusal on real processes, and could not repeat it.

**How it showed.** An erasure began at 13 s, the label moved at 23 s, the old log took the erasure at 25 s, and the new log timed out. `recover --erasure all` then said that the trail has no such erasure. With an earlier copy of the old log it asked nothing, so the value would have been served.

**Cause.** In a log that had not taken it, an erasure covered only what was added before the command began.

**Fix.** If the log before has taken it, it covers what was added before that log's time, and before the command ended.

**Why it is safe.** No mover copies a value once its log has erased it, so that time bounds the copies. Both bounds were read while the command ran, so a value that was saved after it is covered only if both clocks ran ahead, as before. The erasure failed in this log, so the recovery asks before it destroys anything.

**Test.** `TestAFailedErasureCoversTheCopyThatAMoveMadeWhileItRan`, which fails without the fix.

**Cost.** An operator who applies such an erasure also destroys a value that the owner saved while it ran, as its success would have.

## That fix was partial

The recovery's tester, a model, killed both logs before either had taken the erasure (recov-01). `recover --erasure all` then served about 200 of 8,000 values, with no refusal. A killed command had the same effect.

**Cause.** The fix needed the old log's time, which only a log that takes the whole erasure gives.

**Second fix.** If the recovery reads both logs, it judges a mover's copy by its original. Version 0 in the new log is covered if its opening and value open the commitment of the old log's last value, and an erasure covers that value.
This needs no time from the erasure but its start, so it holds for a killed command, and for a copy that was made long afterwards.
Also, an erasure that failed in any log but the first now covers what that log took until the command ended, whether or not the log before had taken it. That serves when the old log is lost.

**Argument.** A commitment binds the opening, and each save has its own, so the rule destroys only the very write that the erasure covers in the old log. It never counts as having reached the copy, so the recovery asks first.
A fill's copies are left out, since an erasure that a fill lacked has its own rule.

**Tests.** `TestAnErasureThatNoLogTookCoversTheCopiesOfItsValues` and `TestAnErasureThatFailedInBothLogsCoversACopyWhoseSourceIsLost`. All five of their parts fail without the fix. The first also checks that a later save of the same bytes is kept.

**Cost.** Two more reads for each label that the trail names and that both logs have. Not measured. If no log answered and the operator's clock ran ahead, a failed erasure that is applied can cover a value saved just after the command ended.

## So was the second

The guards' tester, a model, sealed the old log before the new one died (guard3-02). A recovery does not read a sealed log, so it again served the copy with no word.

**Third fix.** For each first version whose label an incomplete erasure names, the recovery now walks back through all earlier logs, until it meets a version that is covered or is no copy. It reads a sealed log from its copies, or else asks its replicas.
If no log shows the original, the value may as well be a new key. The recovery then keeps it, as the log did, but refuses if the operator wants that erasure applied. At first `--erasure all` did not count as that, which a tester, a model, showed as again3-02. `backup check` keeps such values, since the backup is sound.

**Test.** `TestAFailedErasureIsTracedThroughSealedLogs`, whose four parts fail without that fix. The last takes the refusal's way on.

**Cost.** If there is such a label, a copy of the sealed log is checked in full, or its replicas get three calls for each label.
