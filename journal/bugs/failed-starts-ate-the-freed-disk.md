# A sequencer's failed starts ate the disk that had been freed

Case storage/12, class 3, found by the storage tester, a model.

Every start writes the Raft log as a new generation of files, and only a start that succeeded removed the others. So each failed start left a partial copy,
as large as the room that the operator had just made.

A generation that fails before its manifest is written is now removed at once. A crash can still leave one, so each new generation begins by removing the segments
that the manifest on disk does not name.

That deletes files, so here is why it loses nothing. `Read` never opens a segment that the manifest does not name. The folder is synced first, since otherwise a power cut
could bring back an earlier manifest whose segments had gone. If the manifest cannot be read, nothing is removed. A failure while the manifest is being replaced removes nothing either,
because either one may then be on disk.

`TestAFailedStartLeavesNothingBehind` shows it, and the test that fails each disk operation in turn covers the new ones. A start makes two more syncs of the folder, which we did not time.
