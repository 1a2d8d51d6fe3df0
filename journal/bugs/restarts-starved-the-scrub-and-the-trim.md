# Restarts starved the scrub and the trimming of the journal

**Found by** the store's tester, a model, by reading. Another model showed both in tests of the store.

**The scrub** began at the first partition after each start. At 2 MiB a second, 500 GB take three days, so a replica that restarted daily never checked most partitions, or its log tree.
A pass now starts at a place that the log's size chooses, as a lookup server's already did. Storing the place would be exact, but needs a file. `TestScrubsThatAreCutShortComeToEveryPartition` fails without the fix.
A tester, a model, then found that a sealed log's size never changes, so both kinds of server now go by their clock there.

**The journal's** segments counted as new at each start, and are kept for three minutes. So a replica that restarted more often never trimmed, and one that had exited for a full disk could not free that room.
A start now takes their ages from the log's timestamps. They are still kept for three minutes, for a peer that was copying, but within the usual bounds for such a peer. A segment with unsaved changes stays, as before.
`TestAReplicaThatKeepsRestartingStillTrimsItsJournal` fails without the fix.

**Cost.** One read of the log tree for each segment at a start.
