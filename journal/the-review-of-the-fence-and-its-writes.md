# The review of the fence and its writes

A model that wrote none of these changes tried to break them. It found no wrong answer and no lost update. Two changes slowed a healthy move: [the wait for a straggler](a-move-waits-for-a-straggler.md#the-review-took-it-out), which is gone, and the first one below.

## A fence that needs a live mover (52d3a98b)

A hold lasted two periods, and a mover renews it only once in a round trip. A lapse used to free the fence, and now stops it. These are the times of simulated moves at 15 labels a second, with one mover and one seed.

| The move | Before the change | With it |
| --- | --- | --- |
| 1,000 labels, each report or its answer up to 1.8 s late | 76 to 83 s | The same |
| Each report up to 3 s late | 87 s | 80 s |
| Each report up to 5 s late, so that most time out | 114 s | 131 s |
| 600 labels, the leader killed every 7 or 12 s | 56 and 53 s | The same |
| A period of 250 ms or 1 s, the mover 400 ms away | 49 and 51 s | The same |
| A period of 100 ms, the mover 400 ms away | 49 s | **92 s** |
| A period of 50 ms, the mover 150 or 400 ms away | 47 and 48 s | **72 and 173 s** |

We had expected trouble from busy machines and elections, and it came from short periods. A hold now lasts two periods or 2 s, whichever is longer. In `TestADistantMoverKeepsThePaceAtAShortPeriod` that takes the move from 43 s to 22.
The price is that a dead mover's lane is taken over after 2 s at such periods, and not sooner. With this fix, the roll from 0.6.1 and back passed on real processes, in the middle of a move.

The tests that gained an idle mover (e9013fbc, 47580155) keep their assertions. We read every other test that kills a mover, and none needs the fence to advance without one.
`TestTheFenceWaitsForAMoverOnlyWhileItAsks` now shows only that a hold lapses beside another mover's, which is the new rule.

In b2990e41, the test of the page's load lost its figures of answers and refusals, since the page no longer computes them. The rates that replace them are asserted in `phones_test.go`. Troubles are no longer matched with their `<li>`, and must now have a cost and a remedy.

In `proveIn` (850eff83), the hint is withdrawn under the same six conditions as before. The further test of the fence matters only when the hint is already off.

## Labels that move out of turn (c3ce0caf)

A hurried label lies between the sweep and the fence, where pieces already finish in any order. So it leaves no state that a pass could not. What is new is how often a copy arrives after the label's owner has used the new log.

`TestHurriedLabelSeeds` makes that usual. Two movers' writes are up to 8 s late, beside updates of every label, erasures, the seal and, in half of the seeds, the usual faults. It passed 66 fresh seeds. With a planted bug that wrote a late copy over an update, it failed three of five.

Forty seeds of `TestRecoverySeeds` hurried no label at all. So a new test recovers two logs whose labels were hurried and updated, erased, only copied, or only frozen. In the roll on real processes, we counted at least six hurried labels and no failure.

`status` counts moved labels by the census, which is exact. `keyferry_mover_labels_total` counts a label twice if its piece had read it too, as with any overlap of movers. We left that.

## Merged bulk batches (d9bbf974)

No outcome rests on the queue, since each write is settled by a signed head. A write that is left out as a repeat costs its caller one more round.
The queue had no test of its own. One now has 250 callers share labels and give up, while a third of the calls fail. It fails if a batch counts as sent before its call has succeeded.

One call under way limits a replica to 1 MiB of bulk writes in each round trip to its leader. That could bind a large import in a narrow cell far from the leader. We did not measure it.

## The conflict window (c256f464)

The map gave a conflict if the label's last remembered epoch was open, or at a position no lower than the checked size. Some set has the label from that position on exactly when the last one does.
The sets and the stored lists are shifted in one statement with one limit, padding included, and only `Restore` makes a state. So old and new sequencers give the same verdicts, as one Raft group needs.
Leaving out one more epoch fails four tests.

Twelve fresh seeds of every seeded simulation passed with all four changes in.

## A second reading of the longer hold (a0c6f314)

Another model read that fix, and found nothing wrong. Holds only limit the fence, so no answer depends on their length. At every period a hold now lasts half as long as movers may disagree, as it already did at a second or more.

We simulated 300 labels at 15 a second with two movers, at periods of 50 ms, 100 ms and 1 s, with one seed each. Killing either mover changed the rest of the move's 17 to 18 s by under 0.1 s, and the final checks passed.
With both killed, the fence went on by 10% of the labels, which is 2 s of its pace, and then stood. So at a short period a dead last mover leaves as many labels frozen as it does at 1 s.

## A seed that raced nothing

`TestHurriedLabelSeeds` then failed on seed 212 of the usual 300, for having seen no label move out of turn. None of the movers' four writes had drawn a delay, so the labels were frozen for one epoch, and every one moved.
Writes that draw no delay are now late too, until a label has been hurried. Seeds 0 to 299 and 92100000 to 92100039 pass.

A second reader, a model, traced the old test and found that no update had met a frozen label, so the system owed no hurry. It did not find why no update was judged at those three heads.
The new test catches a mover that hurries nothing. It passed with a replica that writes to frozen labels, which we think the sequencers' own fence refuses. So it has not been shown to catch a lost update since the change.

**That change did not reach the cause, and seed 212 failed again on 024af3c8.** A trace of each update showed why. The old log's only lookup server went down at 13 s, with all eight phones' updates under way, and each phone then waited out its ten seconds.
The move needed nine. So no length of delay was enough, and the movers' tombstones are now lost until a label has moved out of turn. Seeds 0 to 299 pass.

Another second reader agreed with that trace, and found that late tombstones still race. It also found that a replica which hurries nothing now hung the test, so the wait has a limit, at which that replica fails.
