# A distant `nbf` wrapped into the past

**Found by** a tester, a model: leads/11. A token with an `nbf` of 1e19 was accepted at once.

**Cause.** The JWT library converts a date to 64 bits unchecked. Package `time` also wraps a date a little below 2^63, which the report did not have.

**Fix.** A token whose `exp` or `nbf` is beyond 2^62 seconds either way is refused. The report's bound of 2^53 would have refused the
tokens of an issuer that writes `exp` in nanoseconds, which work today.

**Test.** Two new rows of `TestWrongTokens` fail without the fix.

**Cost.** Each date is parsed twice when a token is first seen, which was not measured.
