# Limited tokens were screened too late

**Found** by a tester, a model: edge/02, edge/03. Refusals told a limited token which labels exist, and whether one had changed.

**Cause.** The lease check and the batch's accounting came before the screen.

**Fix.** A search with a commitment gets its tombstone or `forbidden`, before any proof. It skips the lease check. That is safe because it can show only a tombstone, for which `lease.Decide` already said Answer. No fresh seeds were run.

**Tests.** `TestASearchWithACommitmentGetsItsTombstoneOrOneRefusal`, and later `TestWorldsThatDifferInAnUnlistedLabelGiveTheSameRefusals`.
The second compares four worlds, in which a label is unchanged, changed, erased or absent. It probes each with full batches, beside a cut-off replica, after a move and with no leader. It fails without the fix.

**Cost,** not measured. Holders of 0.6.0 leak until they are upgraded.
