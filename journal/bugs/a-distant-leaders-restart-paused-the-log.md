# A distant leader's clean restart paused the log

Found by the consensus tester, a model, as quorum/10.

**How it showed.** With regions 220 ms apart, SIGTERM to the leader cost 4 to 5 s without a head, as much as losing its region.

**Cause.** The leader left after 600 ms, while its heir was still being elected. The heir then opened each connection at first use, for three round trips each.

**Fix.** A deposed leader waits up to 2 s for its heir. Every sequencer keeps open its connections to the others, and to the witnesses. The script's gaps are now 1.7 to 1.9 s.

**Tests.** `TestALeaderWaitsForADistantHeir`, which fails without the fix, and `TestACallUsesTheConnectionThatWasOpenedAheadOfIt`. Only the outside script shows that the right connections are kept.

**Cost.** About a dozen idle connections for each sequencer.
