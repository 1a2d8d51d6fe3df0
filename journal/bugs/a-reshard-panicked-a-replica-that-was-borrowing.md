# A reshard panicked a replica that was borrowing a ladder

Found by the read tier's tester, a model, as cells/03.

**How it showed.** About one change of a lookup cell in seven ended a replica with `slice bounds out of range`.

**Cause.** `Peers.Choose` demanded that some tier have a node. The borrower checked that, waited for its turn, and listed the lenders again under the next layout.

**Fix.** We removed the precondition, and did not guard this one caller, since the router also lists holders afresh for each attempt and each hedge. `Choose` returns a share with no node, and `Scatter` fails that as unavailable.

**Test.** `TestAJobWhoseNodesHaveLeftTheLayoutFailsAsUnavailable`, which panics without the fix. The case passed 23 changes, and its control 20. It depends on timing, so the test is the better evidence.

**Cost.** One comparison for each call.
