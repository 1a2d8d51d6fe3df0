# A log that was resharded before its first head never started

**Found by** a tester, a model: pages/04.

**Cause.** A store with another range and no head went to a repair, which needs a peer's head. The first head needed those replicas' votes.

**Fix.** A repair gives such a store its new range, with no peer. If it has the first epoch, it rewrites that for both ranges, and then replaces `store`.

**Why it is safe.** This is done only if the folder has no head, partition or log tree, and the epoch's header says that it admitted no write. Such an epoch is
the same for every range. So the replica keeps the epoch that it may have voted on, and gives up nothing that needs a vouch.

**Test.** `TestALogStartsThoughItsCellsWereReshardedBeforeItsFirstHead` fails without the fix, with no epoch and with one. The case passes.

**Cost.** None.
