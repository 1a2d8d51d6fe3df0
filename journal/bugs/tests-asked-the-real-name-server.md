# Tests asked the real name server

CI refused a delivery for one test of 11,781, `TestSecretsThatAreAheadByAnotherChangeAreNoInterruptedRun`. The same commit had passed here.

**Cause.** The fixtures of `admin/deploy` list hosts named `a`, `b` and `s`. Since the fix of K15, a command refuses to go on if a node's name fails to resolve for any reason
but its not existing. So over 2,000 lookups a run each had to get a prompt answer from the machine's name server. The test took 5.4 s, which fits one lost question. The product was right to refuse.

We first guessed at a port that another package's cluster had taken, and told others so before we had read the fixture.

**Fix.** Package `nameless` answers every question in the process. With a name server that does not answer, the test failed with CI's message, and now passes.

**The same mistake elsewhere.** We ran the packages that use real sockets, each beside a name server that logs its questions. The status page's browser asked for its maker's update servers, and now resolves no name.

**Cost.** None to the product.
