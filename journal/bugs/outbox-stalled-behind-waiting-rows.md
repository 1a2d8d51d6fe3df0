# Outbox stalled behind waiting rows

**Found** by a tester, a model: publish/08. With 2,000 rows at retry, nothing else was published.

**Cause.** The relay always took the oldest rows.

**Fix.** Rows are ordered by their attempts first.

**Test:** examples/outbox/relay.test.js. No new test was run against the code without the fix.

**Cost,** not measured. An update of each waiting row.
