# A sealed log's server was ready while it was cut off

**Found** by a tester, a model: admitted/16, which is K54. It had restarted, and so answered no lookup.

**Cause.** A sealed server counted as ready before the first lease, which it needs in order to honour any token.

**Fix.** Until that lease it is ready only if most of its log's cells answer it. So it stays ready while only the running log is down.

**Test.** `TestASealedServerWithNoLeaseIsReadyOnlyIfItsPeersAreNoBetterOff` failed without the fix, and the case passes.

**Cost.** Two calls a second to each cell, until the first lease.

**A gap,** which a later tester, a model, found. A server that was cut off only from the running log was ready, since its own log's cells answered. It now asks them whether their lease from the running log still runs, and is not ready if one's does.
So when the running log is down, a restarted server is ready only once its peers' leases have lapsed. Release 0.6.0 never says that it has one.
`TestASealedServerThatAloneCannotReachTheRunningLogIsNotReady` fails without that.
