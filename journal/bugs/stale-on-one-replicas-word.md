# Stale on one replicas word

**Found** by a tester, a model: K21. By reading only: one replica could have a row dropped as stale.

**Cause.** No proof shows a revision.

**Fix.** A stale row is sent to a second cell, whose outcome stands. It is still no proof, and a log of one cell gains nothing.

**Test:** TestARowIsNotCalledStaleOnOneCellsWord. No new test was run against the code without the fix.

**Cost,** not measured. A second call for stale rows.
