# A damaged later copy passed for a brief failure

**Found** by a reviewer, a model.

**How it showed.** With a whole backup, and a copy that was damaged after the trusted head, `recover --stolen` exited with 3 and said that the store did not hold a partition. No retry helps.

**Cause.** The scan of what follows the end met a partition that the copy had given up when it opened, and did not ask why.

**Fix.** It names the damage, and exits with 1. We did not skip that partition, since it may show a phone's write that the recovery takes back, and only the operator should give that up.

The same reviewer saw `recover` advise erasing again a label whose erasure was withdrawn, and which had a new holder. Both such refusals now say not to, but the cause is in the known issues.

**Test:** `TestARecoveryFromATheftSaysThatALaterCopyIsDamaged`.

**Cost.** None.
