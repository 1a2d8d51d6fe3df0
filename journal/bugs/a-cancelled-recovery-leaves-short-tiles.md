# A cancelled recovery leaves shortened tiles (open)

**Found** by the operator's tester, a model, by reading.

**How it shows.** A recovery that ends a log sooner rewrites that log's last tiles in the operator's archive when it fills the target. After `--cancel`, they no longer fit the end that phones were told.

**Cause.** `exportTrees` runs before the notice, and tiles have the same names whatever their length.

**No fix has been tried.** The tiles that shrink could wait in `recovery/` until the notice is recorded. The backup keeps the longer ones meanwhile.

**Test:** `TestACancelledRecoveryLeavesTheArchiveWhole`, which is expected to fail.
