# Connections outlived a change of address

Class 2, plain use, found by the quorum's tester, a model. A witness got a new machine and address while the old machine ran on. The new one never became ready, until the old one was stopped. A sequencer's replacement stayed without a leader in the same way.

**Cause.** A node read an address only when it dialled, and its open connections went on working. The simulator's names lead to machines, so it has no such change.

**Fix.** A node that takes up a revision retires its connections to each node whose address has changed. Calls in progress finish.
A host name that is pointed elsewhere changes no revision, so there the old machine still has to be stopped.

**Test.** `TestCallsFollowANodeToItsNewAddressWhileTheOldMachineRuns`.

**Cost.** The old machine stops counting as soon as the files arrive, even if the new one has yet to start.
