# A copy that could not finish filled its donors' disks

Cases storage/02, stress/10 and stress/02, all class 2. Found by the storage tester and the stress tester, both models.

**How it showed.** A replica with too small a disk copied twice a second for ever. So did a lookup server's past, every 20 seconds. The sound
replicas never trimmed their journals again, and died of full disks together.

**Cause.** Three things. The copier took its own disk's errors for a donor's. Every call of any copy, even for log entries, made the donor keep its
journal for two more minutes. And nothing bounded what it kept.

**Fix.** An error of the replica's own disk ends the process. Before it downloads, it asks for the lengths of the files, and if they will not fit it waits,
looking only at its own free space. Only `clone-offer` and the calls that load a lookup server's present hold the journal back, and a repair sends
that offer only while it downloads. A copier of 0.4.0 sends it too, every 30 seconds.

A node that is restarted into the same failure would still hold its donors, so the donor has the last word: it keeps at most half its free disk,
and no more than its partitions' files or 512 MiB, whichever is larger. A journal larger than the store is slower to apply than the store is to copy.

**Tests.** `TestAReplicaWhoseWriteFailsInACopyExits`, `TestARepairWithNoRoomWaitsAndHoldsNoJournal`, `TestADonorKeepsOnlySoMuchJournalForCopies` and
`TestCopyingTheLogHoldsBackNoJournal`. `TestDiskSeeds` fills disks in copies.

**Cost.** A copy that outlasts the bound fetches again the partitions that changed. If every copy does, it never ends, where before the donors would
have paid. The forecast leaves out what a donor has only in memory, so a disk that is nearly large enough ends in an exit and not a wait. Not measured.
