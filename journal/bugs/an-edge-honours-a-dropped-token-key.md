# An edge honours a dropped token key for a while

Class 3, and **open**. **Found** by a tester, a model, in four rotations of five: for about 0.4 s after `rotate token-key drop` had exited with 0, an edge still gave a value for the old key.

**Cause.** An edge checks a lookup's token itself and sends its own. It learns of a dropped key from its next routes, and goes on without those for up to 30 s. `drop` waits only for the servers.

**Fixes that are left to try.** `drop` could wait out the edges' lease. Or each such lookup could name the key that signed the phone's token, for the server to check, which needs a further field on the pipeline.

**Test.** `TestAnEdgeHonoursNoKeyThatEveryServerHasDropped`, which is expected to fail.
