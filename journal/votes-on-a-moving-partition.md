# Votes on a partition that is moving

## The problem

While a cell was resharded, it had no vote on a partition until the new holder had copied it. With three cells, one fault in another cell then stopped all updates, for nine minutes in our drill (K4).
Yet the old holder had the partition all along, and applied and synced every epoch of it.

A vote does three jobs, and the third is the difficulty.

1. Most cells computed the same state.
2. Most cells have the epoch on disk.
3. **Whoever asks the layout's holders in most cells meets one that knows of the epoch.** A cold start, a restarted replica that earns its vote from its peers, a lookup with no leader and a reseed all rely on that.

## Options

| Option | Verdict |
| --- | --- |
| The leader takes the old holder's ballot | Unsafe. The new holder gets the partition, says that it votes, and falls behind, while the old one goes on voting. A server that asks the new holder and one lagging cell then misses a tombstone. |
| The same, if some partition that is not moving has an ordinary majority | Enough for a cold start, which asks about every partition. A lookup with no leader asks about one. |
| Every reader asks both holders | Readers of 0.6.0 do not, and no layout names the old holder. |
| The new holder passes on the old one's states, and remembers nothing | It then shows its peers an earlier epoch than it voted on. With one old disk in another cell, that is two, and the rule for earning a vote bears one. |
| **The new holder borrows the states, stores which epoch it is voting on, and casts the ballot itself** | Chosen. The sequencers and all the readers stay as they are. |

## The rules

The *borrower* is a voting replica that is given partitions which it has not got in an open store that has a head. The *lender* is a replica of its cell that still holds them.

1. A lender gives the states of its own pending ballot, so it has synced that epoch. It lends only partitions that it is giving up, and only to their holder in its own layout.
2. A borrower first joins, as any voter does, and then gets a read index. It votes only on epochs after that head.
3. It borrows for an epoch only if all that it holds, and its last borrowed vote, are that epoch or earlier ones.
4. Before it casts the ballot, it syncs the epoch's number and chain to the file `borrowed-vote`.
5. Until its own store has that epoch or a head for it, the borrower tells other replicas of that epoch as its last, does not say `Voting`, and casts no ballot of its own.
6. A lender drops a partition only once the new holder has vouched for every epoch that it lent states for. It checks that after the vouch, and stops lending in the same step.
7. A reseed removes a borrowed vote on the epoch after its head, once it has found that no replica holds that epoch and no witness has reserved it.

## The argument

**The state is right.** The leader still takes one ballot for a cell's partition, from the layout's holder. The states in it were computed by a replica of that cell, from its own files. No replica's work counts for two cells.

**The epoch is on the cell's disks.** It is at the lender by rule 1, and stays there until the new holder has it, by rule 6. A lender that restarts asks for a vouch up to its last epoch, which covers all that it lent. So does one that is repaired.

**Every reader meets the epoch.** Say that a head rests on a borrowed vote, and a reader later asks that borrower. By rules 4 and 5, either its store holds the epoch, and it is an ordinary voter, or it reports the epoch and is not `Voting`.

- A cold leader and a lookup with no leader count only replicas that are `Voting`. So the fence that they read is from a store that holds the epoch.
- A peer that is earning its vote counts any replica, but only once it holds that replica's last epoch. It sees the borrowed one.
- A reseed refuses until every replica holds just its own range. A lender then has dropped its partitions, so their new holders have the epoch.

**A borrower whose disk goes back** has lost the file, as any voter then loses epochs. It borrows again only by rule 2, which is the present rule for earning a vote from a leader that has ruled out a later head. It has no borrowed vote after a cold start until the leader is cleared.
Incarnations treat it as any voter, since the ballot is its own. A lender's old disk or clone can cost the cell its copy of the last epochs, like any lost disk, but no reader relies on a lender.

**It never votes on two epochs at one position,** by rules 3 and 5, which are checked under one lock.

**Nothing else is inferred from a ballot.** The leader tallies it, and notes that its sender is in touch. Leases, the fence and the ceiling do not depend on who voted. `--can-restart` and `init` count only replicas that are `Voting` or serve their range, so never a borrower.
`erase` asks every replica about its own files, a lender included, and a borrowed vote holds no value. Only the verdict of `status` and the movers that a log can save counts a borrower, and that also needs new heads.

**Rolling from 0.6.0.** A lender of 0.6.0 refuses the new call, and the cell has no vote, as before. A leader of 0.6.0 gets an ordinary ballot, and readers of 0.6.0 read only fields that they know.
A borrower that goes back to 0.6.0 in the middle of a resharding ignores the file, and is then a replica with an old disk.

## What it does not cover

- A cell that loses a replica has no lender for that replica's partitions. It really has no copy of them.
- A new replica that is not running casts no ballot. With a fault in another cell, that is two replicas down.
- After a cold start the leader still waits for most cells to have each partition at its new holder.
- If every sequencer's disk is lost when a lender has the last epoch, but no replica has all that its borrower needs of it, the hand-over cannot end. `reseed` then says to take the change back. A lender that restarted could already do that.

## Tests

`TestUpdatesGoOnWhenACellIsWidenedDuringAnothersRepair` has lost its mark. The two other tests of that set-up now lose the new call, so that they still meet a log that has stopped.
In `TestBorrowSeeds` another cell is down throughout, so every head needs borrowed votes, through a move, power cuts and further changes of layout. It has no restores.
Rules 4, 5 and 6 each have a planted bug, and rules 3 and 7 have unit tests. No test fails without rule 2.

Our first version took an open store for one that has its partitions. An empty replica opens one at once, so it borrowed nothing until it had found that it must copy.

## The review

A model that had not written this read the argument and the code before they landed. It found that the rules hold for the readers above, and that we had missed one reader.

**A vouch forked a restored log.** The borrower told every caller of its borrowed epoch. `vouch` passes if some replica holds the last epoch that the operator knows of. So when the old machines were restored and the new one was not, it passed, and the reviewer forked the log on real processes.
We had looked at that very function, and mended only its timestamp. Now only replicas are told, which also protects the commands of 0.6.0. `TestABorrowerTellsTheOperatorOnlyOfEpochsThatItHolds` shows it.

It also read that a replica in a repair borrowed states for partitions that it already had, so their lender could never drop them. That is mended, with no test of its own.

**A reseed was refused for good,** which it also showed on real processes. Only the lender had the last epoch, and it waited for a new holder that pulled only from other cells. A stalled borrower now pulls from its own cell too.
If the lender was then emptied, the reseed passed and the log never started, since the first form of rule 7 ran only when some replica held the epoch. `TestAReseedFollowsABorrowedVoteOnAnEpochWithNoHead` has both.

It then read the mends and agreed. Its 24 reshardings on real processes, with another cell down, reseeds, old disks, a move and nodes of 0.6.0, had 17,535 updates and no violation. It ran no clones and no recovery.
Seeds 56,000,200 to 56,000,599 pass for resharding, disks, restores and borrowing. One of those had first found [an older panic](bugs/a-resharded-follower-panicked.md).

On real processes, with one cell down and the new replica unable to copy, updates took a second as usual. That also held with 0.6.0 on every node outside the changing cell.

## Cost

While it borrows, a replica makes one call and one ballot for each lender in each epoch, and two syncs. A replica that is repairing asks each other replica of its cell once a second. Not timed.
