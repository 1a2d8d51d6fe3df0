# Outbox stalled behind waiting rows

**Found** by a tester, a model: publish/08. With 2,000 rows at retry, nothing else was published.

**Cause.** The relay always took the oldest rows.

**Fix.** Rows are ordered by their attempts first.

**Test:** examples/outbox/relay.test.js. It fails with the fix taken out.

**Cost,** not measured. An update of each waiting row.

**The fix caused a bug,** which the clients' tester, a model, showed. Under more than 2,000 changes for each head, a row that had waited once stayed behind every later row, for good.
A row now goes to the back of the queue as it then is. The relay's first test keeps the queue full, and requires that the waiting rows are tried again.
