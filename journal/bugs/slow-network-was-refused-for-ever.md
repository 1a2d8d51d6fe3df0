# With a round trip of 0.7 s, no lookup or update ever succeeded

**Class 2.** New in this round, found by the tester of clients, a model.

**How it showed.** Through a proxy that delays by 700 ms, 0 of 17 lookups were answered, and an update was refused after its 15 s. At 600 ms all but the first passed.

**Cause.** The client's patience stretches to the round trips that it has measured, but the transport under it gave a search a fixed 2 s, connecting included. That is less than three such
round trips. So no reply ever arrived to be measured, and each failure made the next attempt throw away the connection that had just been made.

**Fix.** The transport's limit is kept for each address, as TCP keeps its own. It doubles after a silence, up to the 20 s of slow requests, and after a reply it is four times what that took, or 2 s.
The browser's transport shares the code.

**Test.** `TestTheTimeOutStretchesToASlowNetworkAndBack`.

**Cost.** An attempt at a frozen server may now stay open for 20 s. The caller does not wait for it, since hedging and patience are the client's.

**What lost.** Restarting the 2 s at each step of connecting only moves the limit to a round trip of 2 s, and a browser does not show those steps. Giving every connection 20 s would keep an
update on one frozen server behind a balancer for all of its patience.
