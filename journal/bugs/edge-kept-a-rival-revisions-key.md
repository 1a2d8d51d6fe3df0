# Edge kept a rival revisions key

**Found** by a tester, a model: edge/04. An edge honoured a key that the chosen one of two rival revisions had dropped.

**Cause.** It knew a revision only by its number.

**Fix.** Routes that lack one of its keys at the same revision renew no lease, so the servers check each token.

**Test:** TestAnEdgeVouchesForNoKeyThatARivalRevisionDrops. No new test was run against the code without the fix.

**Cost,** not measured. The key works for up to 30 s more. The edge needs a restart to take up the other revision.
