# An election across regions stopped lookups while witnesses were down

Found by the consensus tester, a model, as quorum/04.

**How it showed.** With most witnesses down, lookups should go on. After a change of leader across regions they stopped.

**Cause.** The heir's first call to its peers needed a handshake and timed out, so it first took the log for cold. That attempt failed, but left the mark that forbids leases until the pending head is signed.

**Fix.** Only the attempt that clears a cold log sets the mark. A log that is then found warm has lost no head, so a lease is as safe as if the first call had been answered.

**Test.** `TestLeasesOutlastDistantElectionsWhileMostWitnessesAreDown`, which failed before. It gives the simulated links handshakes, which they had lacked.

**Cost.** None.
