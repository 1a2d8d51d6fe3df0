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

### Why no rule can close it

Take three things as given.

1. After a power cut the log starts with nobody's help, even if the witnesses lost power a moment sooner, or had yet to get the last head.
2. A running log goes on signing while its witnesses are down.
3. A restore can put a disk back so that no program can tell, as a snapshot of a volume or a machine does.

In run A every node loses power at time t, and all start at time T. By 1, the log then signs a head after B. In run B the witnesses stop at t, and the other disks are copied at t. By 2, the log signs a head after B, with an update that A never had. At T the copies are put back and all start.
By 3 every node has the disk that it has in A, and the clocks agree. Let the phones that hold the later head be asleep. Then every input of every node is as in A, so the log signs A's head, which is a second one of that size. This uses nothing of our protocol, so it holds for any.
In a stall nothing that the log must keep changes, so the same goes for a witness that is cut off for all of one: in A it is elsewhere, and the site is dark.

So a fix must give up one of the three.

| Give up | How | Why not |
| --- | --- | --- |
| 1 | `vouch` at every cold start | It is the one thing that the witnesses are for. An operator who wants it can run none. |
| 2 | Release no head until most witnesses have it on disk | This does close the window, and a power cut still needs nobody. But the witness becomes a voter at another site. Most logs have one, whose loss would then stop every update, and after `max_behind` every lookup. |
| 3 | Notice that the files are copies, by their times of birth | It cannot see a snapshot, so the bug stays. On ext4 we saw that time change with `tar x`, and with `rm` and then `cp -a`, but not with `cp -a` over the old files. Where a file system does not keep it, every power cut would need a person. |

The third case above, of timestamps that stand still in a declared move, is outside this proof. It needs most clocks to go back within a second and a half of the witnesses' stop, or to recover as close to the backup, and no more than 750 heads between the two.
Dating each head between would close it, but would make a power cut during a seal's padding depend on gaps of four milliseconds. We did not build that.

**Tests.** `TestAWitnessThatWasDownAtTheBackupClearsNothing` forks the old code. `TestAWitnessKeepsUpBesideDarkCells` fails on it too.
`TestAPowerCutNeedsNobodyHoweverFastHeadsCome` guards the other side, with a period of 20 ms and while a seal pads the log. `TestAWitnessThatStopsAtTheBackupClearsNoFork` shows the window, and is marked as expected to fail.

**Cost.** A cold start needs `vouch` if most witnesses stopped more than about a second and a half before the sequencers did. So stop the witnesses last.
