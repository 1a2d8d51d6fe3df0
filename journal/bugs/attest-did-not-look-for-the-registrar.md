# Attest did not look for the registrar

Class 3. **Found** by a tester, a model: life/02.

**How it showed.** An app that shipped before the registrar failed with "Options.Registrar is not set" at every wake, although the archive was published.

**Cause.** Only `Monitor` read the list of addresses, in the background and at most hourly. A background task ended before the list came.

**Fix.** With no registrar known, `Attest` and `Standing` read the list, wait for it, and store it. If it still names none, they are refused, so the app tries again.

**Test.** `TestAttestFindsARegistrarThatTheAppDoesNotShip`, which fails without the fix.

**Cost.** One request to the archive for each such call.
