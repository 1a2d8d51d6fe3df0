# The greatest revision stalled the outbox's relay

Class 2. **Found** by a tester, a model, on real processes.

**How it showed.** One label had the revision 2^63-1, and met a conflict after a recovery. The relay then failed twice a second, and published no row behind that one.

**Cause.** JavaScript reads that revision as 2^63, which PostgreSQL refused as a `bigint`.

**Fix.** The relay compares it as a `numeric`. The database's own revisions are microseconds, which JavaScript holds exactly, so rounding changes no comparison.

**Test.** "a conflict with the greatest revision holds up no other row", which fails without the fix.
