# Outbox stuck on a large batch

**Found** by a tester, a model: publish/09. A batch got 413 for ever.

**Cause.** Batches were bounded only by rows.

**Fix.** They are bounded by bytes too, and an oversized value is refused alone.

**Test:** examples/outbox/relay.test.js. No new test was run against the code without the fix.

**Cost,** not measured. None.
