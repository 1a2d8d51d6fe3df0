# A private name for `metrics` served profiles on every interface

Found by a tester of 0.7.0, a model, as public/03.

**How it showed.** With a private host's name for `metrics`, the phones' address gave anybody every goroutine's stack.

**Cause.** A node listens on every interface for a name, since that may lead to a balancer, or on the machine itself to loopback.

**Fix.** A profile is served only to a connection that arrived where the name leads, or at `127.0.0.1`. Listening only there would have stopped a pod whose name does not resolve yet, and any probe or
scraper that uses another address. So `/metrics` and the probes still answer on every interface, which the manual now says.

**Test.** `TestProfilesAreServedOnlyWhereTheNameLeads`, which failed without the fix. The outside script and its control pass.

**Cost.** One lookup of the name for each profile.
