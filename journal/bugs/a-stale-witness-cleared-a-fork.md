# A witness that was behind cleared a restored log

Case record/90 (N4), class 1. Admitted in the manual, and shown by the record tester, a model.

**How it showed.** The witness stopped, a backup was taken, and a key was replaced. Everything was then restored and started. The log signed the same
sizes again with nobody vouching, and gave out the stolen key.

**Cause.** A cold start counted any witness that held a signed head, however old. We had chosen that so that a dead witness and a power cut would not need the
operator. But such a witness knows nothing of the heads in question.

**Fix.** A witness counts only if its head is the sequencers' last or the one before, or is dated within a period and a half of it. A period counts as at least a
second here. Otherwise the leader asks for `vouch`. The witness keeps no timestamp, so the leader asks a replica, with the new call `time-at`. That leaves the witness's
file as it was. Replicas of 0.4.0 do not know the call, and the witness must then be within one head.

A witness had asked the replicas in order. Beside a dark cell of eight it fell seconds behind in every round, which would now make an ordinary power cut need the operator. We first had it go from cell to
cell. The disks tester, a model, then showed the same with four dark follower cells (disks/03, class 2). So every other call now goes to the replica that last gave it a head.

That tester also pointed out that timestamps stand still while most clocks are set back, so that any witness would look recent. The heads between must now have taken at least a quarter of a period each by their timestamps,
or 2 ms once a move is declared, since a seal pads the log.

## The argument, and the window that is left

Say that the log was restored to a backup whose last head is B, and had gone on to a later one. A witness that saw any later head halts it. One whose head is well before B
does not count. So the restore passes only if a majority of the witnesses have heads within the allowance of B, and none saw a later one. They must have stopped, or been cut off, in the
second and a half or so around the backup, and stayed so until the restore. Or they were in the snapshot.

That is measured from the backup's last head. If the log was standing still when the backup was taken, a witness that stopped at any time in that stall counts. And while timestamps stand still in a declared move, one that is a few hundred heads behind can.
The recuts tester, a model, pointed out both.

No rule can close the first two. The disks are then exactly those that a power cut at that moment leaves, and a power cut must need nobody. The allowance cannot be zero either,
since a witness gets each head a moment after the sequencers have it.

**Tests.** `TestAWitnessThatWasDownAtTheBackupClearsNothing` forks the old code. `TestAWitnessKeepsUpBesideDarkCells` fails on it too.
`TestAPowerCutNeedsNobodyHoweverFastHeadsCome` guards the other side, with a period of 20 ms and while a seal pads the log. `TestAWitnessThatStopsAtTheBackupClearsNoFork` shows the window, and is marked as expected to fail.

**Cost.** A cold start needs `vouch` if most witnesses stopped more than about a second and a half before the sequencers did. So stop the witnesses last.
