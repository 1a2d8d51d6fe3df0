# Outbox stuck on a large batch

**Found** by a tester, a model: publish/09. A batch got 413 for ever.

**Cause.** Batches were bounded only by rows.

**Fix.** They are bounded by bytes too, and an oversized value is refused alone.

**Test:** examples/outbox/relay.test.js. It fails with the fix taken out.

**Cost,** not measured. None.
