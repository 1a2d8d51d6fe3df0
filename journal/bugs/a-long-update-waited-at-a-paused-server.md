# A long update waited 20 s at a paused server

Class 3. A tester, a model, saw it once.

**How it showed.** We paused one of two lookup servers behind an edge, and sent six updates of 100 bytes and six of 12,000. The short ones that went to that server were refused after 2.1 s, and the long ones after 20.0.

**Cause.** A request of over 8 KiB goes over HTTP, which lacks a pipeline's heartbeats.

**Fix.** While such an update waits, the edge asks the same server for a head every 2 s, and gives the update up if it gets no answer at all. The same run then took 4.0 s.

**Test.** `TestALongUpdateIsGivenUpOnlyAtASilentServer` covers the rule in simulated time. Only the run above covers its use.

**Cost.** One small request for every 2 s that a long update waits. A server that is too busy to take a connection may have such an update given up, and the phone then repeats it.

**A fault of our first form.** It gave up after any failed probe. The next tester, a model, showed that a draining server refuses the probe's connection, so 6 of 40 updates were saved and yet refused. Only silence counts now, and the test has that row.
