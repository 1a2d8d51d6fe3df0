# A sealed log's replica panicked once the sequencers were removed

Case storage/01, class 2. Found by the storage tester, a model.

**How it showed.** The runbook has the operator remove a sealed log's sequencers. After that, a voting replica that was empty, old or
new divided by zero at every start, so no lost disk could be replaced.

**Cause.** The list of a replica's sources rotates the sequencers by the leader's place among them, and took that place modulo their
number. A store that has the final head never pulls, so a plain restart did not get there. No test removed the sequencers from a layout.

**Fix.** A log with no sequencers contributes none to the sources. A sealed log of one cell then has no source at all, which would have
been the next panic, so the puller sleeps until the layout gives it one.

**Tests.** `TestASealedLogWithNoSequencersMendsEmptyOldAndNewReplicas` and `TestTheEmptyReplicaOfASealedLogsOnlyCellWaits`, in the
simulation. The simulation's own operator also assumed a sequencer, and panicked next.

**Cost.** None.
