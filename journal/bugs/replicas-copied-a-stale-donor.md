# Servers copied a stale donor, or found none

Cases storage/03, storage/09 and record/08, all class 2. Found by the storage tester and the record tester, both models.

**How it showed.** An emptied replica copied a cut-off peer a hundred times and never the healthy one. After a power cut, an emptied replica and
a stale one never began to copy, so the log never started. A lookup server could not load while each cell lacked one replica.

**Cause.** Donors were whole cells, ranked by their phase and then by the layout. A cut-off replica keeps the phase `serving`. And a replica that
was left behind began a copy only after a consistency proof, which only a replica with a lease gives, while the lease waited for that replica.

**Fix.** Donors are chosen for each partition, furthest first. Those within two heads of each other keep the layout's order, which spreads the
load as before. A lookup server gets a cell made up of the best holder of each range.

A replica begins a repair once others hold all its partitions at a later head, unless a proof shows a fork. The proof protected a signed head that
the log might lack. The repair now makes that check itself: it copies the log tree first, and changes nothing unless the root at its own size is its
own. It goes on reporting its head meanwhile. A lookup server still waits for the proof, since no log waits for it.

Copying from a donor that is behind no longer does harm, because it replaces nothing newer. So we did not add a rule that a donor must have all that
the sequencers have trimmed, which would have needed a sequencer to answer.

**Tests.** `TestAnEmptiedReplicaPassesOverAPeerThatIsCutOff`, `TestAnEmptiedReplicaAndAStaleOneCopyInAColdStart` and
`TestServersCopyWhileEachCellLacksAReplica` fail on the old code. `TestARepairLeavesTheEvidenceOfAFork` covers the check that moved, and
`TestARepairFromTheLastRelease` a donor without the new call.

**Cost.** A silent replica holds up the start of each attempt by a second. A voting replica also asks up to eight follower cells. Not measured.
