# `bench edge` dialled a crowd of connections

**Found by** a developer, a model, while [timing 0.7.0](../figures-of-0.7.0.md#the-edge). The fault was the bench's, and the server did as it should.

**How it showed.** About one run in three failed in its first way, `straight to the server`, on a connection that the server had closed or reset. On three cores, five whole runs in a row passed.

**Cause.** The 64 callers shared one pool of `net/http`. That dials for every request which finds no idle connection, and the dial goes on after another connection has taken the request.
The first connections fill the server's one core with lookups, and a full server gives handshakes 4% of its time. So the pool kept dialling faster than the server shook hands.
We started that way eight times on 0.7.0 and eight on later code. The 64 callers made 94 to 548 handshakes, of which the last took 134 to 379 ms.
In four starts the server refused some, 387 in all. One of those failed, since a refused dial is an error only if its request is still waiting.

The earlier guess, that a handshake had waited its 300 ms, had the right refusal. It missed why 64 handshakes of half a millisecond could take that long. We also suspected the 50 connections
that a loading server takes at once, but the refusals came long after it had loaded.

**Fix.** Each caller has a connection of its own, and they are opened one after another before each round. No handshake then counts in a round's cost either.
A limit of 64 on the pool would have left the handshakes behind the lookups. In 24 starts the server refused none.

**Test.** `TestCallersOpenNoConnectionUnderTheirOwnLoad`. With one pool, it sees 12 connections opened under the load of 8 callers.
