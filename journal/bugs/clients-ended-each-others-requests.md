# Clients that shared a transport ended each other's requests

**Found** by a reviewer of [the fix for a dropped authority](a-dropped-authority-kept-getting-tokens.md), a model, by reading. No release had it.

**Cause.** Each client ended its transport's connections when it learned that the authorities had changed. With many clients on one pipeline, one change ended every request in progress once for each client.

**Fix.** The bundle remembers the last transport that it renewed, and for which change. A client skips only that same transport and change, so each transport is still renewed after each change.

**Test:** `TestClientsThatShareATransportEndItsConnectionsOnceForEachChange`, which counted six renewals for two changes before.

**Cost.** None. Clients that alternate between several shared transports may still renew one twice.
