# A re-cut of the only cell holds up a reseed

The find nightshift/02, class 2, of the nightshift tester, a model. It is **open**. Release 0.4.0 never finished such a re-cut, even with its sequencers.

**How it showed.** The only cell of a log went from two replicas to three, and every sequencer's disk was lost before that had ended. `reseed` refused for good, since a replica was `copying`. `init` would not take the change back, since the new replica may have the only copy of something.
Three cells were not affected.

**Cause.** The log cannot sign during that re-cut, so there is always an epoch with no head. A replica that has it must have it for the partitions that it gains too, and its giver may have stopped before it. Only the sequencers had that part.
`reseed` can retract such an epoch, but only once every replica has an open store. In a second form the giver has the epoch and its heir does not, and an heir with an open store takes epochs only from sequencers and other cells.

**The way on** is `recover`, which the manual now says. From the three folders of the tester's script it gave all 3,000 values. The manual's advice to empty a replica would have destroyed the only copy, and now excludes this case.

**Why we left it.** We designed a fix and did not build it. It has four parts:

1. A waiting replica says where its log ends, and for which partitions.
2. It takes a retraction.
3. `reseed` judges by the ranges that are held, and by replicas that end at different heads.
4. An heir takes an epoch from a waiting giver.

The third decides that an epoch was never signed, while partitions change hands. If it asks the heir before a hand-over and the giver after, it sees a partition that nobody holds, retracts a signed epoch, and forks the log. Asking twice should close that.
But each earlier change to the hand-over brought faults of its own, and this one would risk a fork to spare a recovery that loses nothing.

A second reader, the storage fixer, a model, looked for something smaller and found none that ends the first form. An epoch of which one partition's part is nowhere must be retracted, and only the first three parts together can do that.
Letting `init` take the change back would do only until the first hand-over, after which the new replica has the only copy. The fourth part alone is safe, but mends only the second form.
So the one change is that `reseed`'s refusal now names the way on, where a log has one voting cell.

**Test.** `TestReseedingEndsARecutOfTheOnlyCell` has the first form, and is marked as expected to fail.
