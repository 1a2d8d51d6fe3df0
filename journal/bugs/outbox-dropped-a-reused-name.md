# Outbox dropped a reused name

**Found** by a tester, a model: publish/13. A reused name's keys were never published, with no error.

**Cause.** Its revision began again, and the relay forgot every stale row.

**Fix.** The schema refuses renames and deletions. A stale row whose account has not changed gets an error.

**Test:** examples/outbox/relay.test.js. It fails with the fix taken out.

**Cost,** not measured. The example's schema changes.
