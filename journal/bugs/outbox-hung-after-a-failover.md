# Outbox hung after a failover

**Found** by a tester, a model: outside/10. The relay waited for a lost database for ever.

**Cause.** The pool had no time limits.

**Fix.** Queries and connections get 20 s.

**Test:** examples/outbox/relay.test.js. It fails with the fix taken out.

**Cost,** not measured. A slower query is repeated.
