# A crowd of phones fills a small server's handshakes

**Open.** It is K11, which a model inferred in [a crowd of owners](../a-crowd-of-owners.md) and never ran with that release's client.

We ran the client of 0.5.0 against one lookup server of today, which had a fifth of a core and no edge. Each phone was new, and called `Monitor` once.
Beside them were 500 lookups a second on a pipeline, and 5 a second on new connections. Each row is one run of 15 s, with everything on four cores.

| Crowd, a second | Missed on the pipeline | Its p50; p99, ms | Missed on new connections |
| --- | ---: | --- | ---: |
| None | 0 of 7,500 | 1; 44 | 0 of 75 |
| 200 of today's | 0 | 42; 287 | 56 |
| 200 of 0.5.0 | 0 | 165; 479 | 58 |
| 500 of 0.5.0 | 1,402 | 129; 2,708 | 68 |

The last row's misses include timeouts, and the crowd may have filled the four cores, so it may not be the server's doing.

**Cause.** The old phones' quick repeats make the pipeline wait four times as long. But either crowd shuts most new connections out, since it needs more handshakes than the server can make.
A server must choose before the handshake, when it knows only the caller's address, and behind a balancer not even that.

**No fix was built.** Giving handshakes less would spare the pipeline, and refuse still more new phones. An edge takes the handshakes off the server.

**Test.** `TestTheUsualHandshakesGoOnBesideACrowdOfNewPhones` is expected to fail. On a modelled processor, a crowd of three times the capacity gets 23 of 48 usual connections refused. It does not model the old client's repeats, or the pipeline's misses.
