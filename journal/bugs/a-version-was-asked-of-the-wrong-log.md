# A version was asked of the wrong log after a recovery

**Class 3.** Found by the helper for the operator's commands, a model, in [the check of earlier releases](../earlier-releases.md).

**How it showed.** After a recovery, `keyferry lookup --log new --version 1` on a new device said "the chain has no such log". The same command then worked.

**Cause.** The command turns the log's name into its place in the device's chain, and a notice that the device follows in that call renumbers the chain. The command asked again only if the first try had given an answer.
So it passed on any error of the wrong log, such as that the version was missing or erased.

**Fix.** It asks again whenever the chain's first log has changed, unless the call raised an alarm.

**Test.** The end of the script `receipt_after_recovery`.

**Cost.** None.
