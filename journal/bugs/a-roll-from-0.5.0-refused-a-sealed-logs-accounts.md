# A roll from 0.5.0 refused a sealed log's accounts

The tester of upgrades, a model, rolled a sealed log first, while one replica of the running log was down (upgrade/01). Some upgraded servers then refused every account.

**Cause.** They excused replicas of 0.5.0 only if the last error was "unknown call", and the dead replica's error hid that.

**Fix.** None for that roll. [The allowance for 0.5.0 was unsafe](a-cut-off-server-showed-values-by-version.md), and is gone. The case therefore still fails, and has no test.

**Cost.** A serving cluster of 0.5.0 must roll to 0.6.0 first, and that release has this bug. Keep the running log's replicas up meanwhile.
