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

That is measured from the backup's last head. If the log was standing still when the backup was taken, a witness that stopped at any time in that stall counts. The recuts tester, a model, pointed that out, and also [the wider window](#timestamps-that-stood-still) below.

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

### The independent reader's verdict

The helper for storage in the third session, a model that did not write the proof, tried to refute it. **It holds.** Runs A and B give each node the same inputs, so only a premise can be attacked.

| Tried | Why it fails |
| --- | --- |
| Count only a witness that has run without a break, since one at another site outlives the power cut | That weakens 1: a log on one machine, or one that is stopped for the night, would need a person. And a witness that is cut off at t, and not stopped, passes all the same. |
| Have a witness that is shut down wait to see whether the log goes on, and note that | It does nothing for one that is killed, loses power or is cut off. |
| Have the sequencers note that they go on without witnesses | They write that after t, so the restore takes it away. |
| Also ask followers, lookup servers, the auditor and the next log | Each helps only while it is outside the backup, and is then one more witness. Followers and lookup servers already report their heads. |
| Sign no head until most witnesses have the last, but go on without them after some seconds | Run B then has its update some seconds later. |
| Tell a copy by its files | Built and run: see below. |

Premise 3 is false for most restores that copy files, and the table above understates that. A Raft segment is created and then written, so one that was born after its last write is a copy. That needs no new format, and where the file system keeps no such time it refuses nothing.
We built it in 20 lines: a sequencer that starts from such a folder counts no witness. argued/12 then passed. But of the 14 cases that we ran, 9 could no longer start, because they copy a stopped cluster and start the copy. So does an operator who moves one to other disks, and so do two of the manual's repairs.
Each would have to vouch, which teaches the one habit that forks a log. A volume's snapshot, or a copy that does not keep times, would still pass, so both known issues would stay. We did not land it.

### Timestamps that stood still

This was outside the proof, and the reader showed it in the simulation. A move is declared and the witness stops. A second later most clocks go back by ten minutes, and the log signs 100 more heads, all with one timestamp. By their dates those took a second, which 2 ms a head allowed.
Restored from a backup at that point, the log forked with nobody vouching. So did one whose seal was padding it.

**Fix.** The leader dates every head after the witness's, and takes a period off the allowance for each whose timestamp did not rise. The old tests of the total stay, so no witness counts that did not before.

That alone made a power cut during a seal's padding need `vouch`, once the clocks' readings wavered by more than the 4 ms between those heads. So a padding epoch is now dated at least 2 ms after the last, unless that is over 250 ms ahead of the clocks.

**The argument.** Clocks that go back hide just the time for which timestamps then stand, and parts of the two gaps at either end. Each head that stood is now charged its period, so only those two parts are left, and each is under a period and an eighth. The step of 2 ms is less than a padding epoch takes,
so it never makes timestamps run faster than time, and a lease is not shortened by it. It hides at most the 250 ms, twice over. A leader of an earlier build does not take the step, which can only cost a `vouch`.

It costs one call for each head between, which is one or two, and at most 750 in a padding. `TestAWitnessClearsNothingOnceTimestampsHaveStoodStill` forks the old code in both ways. The wavering clocks in `TestAPowerCutNeedsNobodyHoweverFastHeadsCome` fail without the step.
`TestWitnessSeeds` draws when and how far the clocks go back. The old rule fails 13 of its first 100 seeds.

A reviewer, a model that did not write this fix, found that it holds, with one correction. We had taken each gap for at most a period, but `untilPhase` lets an epoch that ends just before its phase last an eighth longer.
So that part of the window can be an eighth wider than we had said. That closes no window and opens none, so we changed the argument and not the rule.

**Tests.** `TestAWitnessThatWasDownAtTheBackupClearsNothing` forks the old code. `TestAWitnessKeepsUpBesideDarkCells` fails on it too.
`TestAPowerCutNeedsNobodyHoweverFastHeadsCome` guards the other side, with a period of 20 ms and while a seal pads the log. `TestAWitnessThatStopsAtTheBackupClearsNoFork` shows the window, and is marked as expected to fail.

**Cost.** A cold start needs `vouch` if most witnesses stopped more than about a second and a half before the sequencers did. So stop the witnesses last.
