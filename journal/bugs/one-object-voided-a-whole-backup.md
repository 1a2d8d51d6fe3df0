# One object voided a whole backup

Found by a tester of 0.6.0, a model, as vault/08.

**How it showed.** One rotted object made `recover --backup` fail, although a surviving replica had that partition.

**Cause.** Unpacking left no store after any damage.

**Fix.** For a recovery, the backup gives whatever is sound, and each partition is read from some copy that has it. Damaged entries come from the other copies. A damaged record of erasures is passed over only if running nodes are sure of the whole record, or the operator waives the witnesses. `backup check` still fails for any damage.

**Test.** `TestOneBadObjectCostsARecoveryAtMostItsPartition`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** None.
