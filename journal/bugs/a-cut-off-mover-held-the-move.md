# A mover that reached no replica held the whole move up

N33, class 2, known from `faster-move.md`. A mover that still reports to the leader keeps its lane for thirty periods at each step, and holds the fence. One that was cut off from the replicas went on doing both. If it could not reach the new log either,
it took that for an outage, and stopped the move until somebody stopped it.

A mover whose last survey found no replica of its own log now stops reporting, provided that another mover is alive. Its hold lapses, and its lane is taken over as a dead mover's is. It goes on looking, and returns when a replica answers.
The last mover keeps its hold, so that labels are not frozen with nobody to move them. If all are cut off they may stand aside together for a moment, and the fence is then bounded as when all are dead.

`TestAMoverThatReachesNoReplicaHoldsNothingUp` and `TestTheLastMoverHoldsTheFenceThoughItReachesNoReplica` show it. It costs a healthy move nothing.

A mover that reaches the old log's replicas but not the new log's still holds the fence, and logs why. It cannot tell that from the outage that the hold is for.

## A sealed log's erasures

N33 also says that a sealed log's replica reads every erasure again at each start, and a lead that it waits for the next log while it holds a turn.

The lead was true. Requests for past values kept their turns for over a second each while the next log was silent, and all other bulk work waited. They now give the turn up first, which `TestRequestsThatWaitForTheNextLogHoldNoProcessor` shows.

We left the reading as it is. It is what makes a restored or copied disk safe with no record of its own, as `erasure-after-the-seal.md` argues. It takes one call for each 2,048 erasures and one local read for each label, keeps its progress through failures, and holds up only past values.
It did not show as an outage. On real processes, with 199,999 of a sealed log's 200,000 labels erased and its files cached, a restarted replica gave a past value after 0.96 and 0.97 s. Before the erasure that took 1.01 s.
We did not time a disk that is not cached.
