# A recovery that ran out of descriptors advised `--lost`

**Found** by the operator's tester, a model.

**How it showed.** With a low `ulimit -n`, `recover` said that no sound copy had partition 0, and advised an earlier `--head` or `--lost`. The copies were whole.

**Cause.** Any failure to open a copy counted against that copy. A recovery holds about 6 descriptors and 4 mappings for each partition of each copy.

**Fix.** Four messages advise giving something up, so the command replaces any failure that has `EMFILE`, `ENFILE` or `ENOMEM` among its causes. It names the limits, and says to give nothing up.

**Test:** `TestARecoveryThatRunsOutOfDescriptorsAdvisesGivingNothingUp` raises the limit from 12 in steps of 3, with a copy and with a backup. No test runs out of mappings. A call to a replica that fails for lack of a descriptor still counts as its silence, and can lead to the advice about a tree.

**Cost.** None. The command needs as many descriptors as before.
