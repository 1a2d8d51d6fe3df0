# A mover that reached no replica held the whole move up

N33, class 2, known from `faster-move.md`. A mover that still reports to the leader keeps its lane for thirty periods at each step, and holds the fence. One that was cut off from the replicas went on doing both. If it could not reach the new log either,
it took that for an outage, and stopped the move until somebody stopped it.

Our first fix had a mover that found no replica of its own log stop reporting, if another was alive. We left one that reached the old log and not the new, since it cannot tell that from the outage that its hold is for.
A tester, a model, showed on real processes that such a mover still stopped the move for good, though the other reached everything (census/01, class 2). Its lane stayed frozen for 30 periods, and `status` exited with 0 and named no obstacle.

**Cause.** Each mover decided alone, but only two movers' views together show whose trouble it is.

**Fix.** A mover now sends with its hold why either log seems to it not to work, by the test that `status` uses. If it has had such trouble for four periods, and at least 4 s, while another has had none, the leader leaves out its hold and lists its lane as unattended.
It then starts no work, and its lane is taken over as a dead mover's is. If all have trouble, all their holds count, and `status` gives one's reason and name. That replaces the first fix. A mover also keeps looking while labels are frozen, though the fence has arrived.

**The argument.** Holds only spare labels some time frozen, so no answer depends on them. One is left out only while another is in force from a mover that sees both logs work, and that takes answers and a new head. So in a real outage no hold is left out, and there is no moment, as there was, in which all stand aside.
Both fields are new and in JSON. Under a leader of 0.4.0 every hold counts, as it did then. A mover of 0.4.0 says nothing either way, so its hold counts and overrides no other.

The helper for the operator's commands, a model, read the change and found it sound, with one exception to the argument. In a roll, an upgraded mover's hold is left out beside a mover of 0.4.0, which does not notice a new log that answers but signs nothing.
The fence then goes on as it would in 0.4.0, until the last mover is upgraded.

**What failed.** The tester suggested that a mover stand aside whenever the new log is silent to it. In a real outage all would do so together, and the fence would move. Our own first version had no four periods. When a stall ended, the first mover to notice then took
the other's lane and did its work again, which `TestLateHeadsSendNoWorkToOtherCellsOrMovers` caught.

**Tests.** `TestAMoverThatAloneCannotSeeALogWorkHoldsNothingUp` fails without it, for the new log, its replicas and its lookup servers. `TestTwoMoversHoldTheFenceThroughAnOutageAndSayWhy` and `TestTheLastMoverHoldsTheFenceThoughItReachesNoReplica` guard the other side.
The tester's script passes in both its forms, at the full rate from 15 s after the cut, and with a single mover `status` names it. 100 fresh seeds from 8000100 passed, of the plain simulation and of that with lookup servers.

**Cost.** A healthy move pays nothing. A mover that reaches no replica of its own log now holds the fence about 2 s longer, and for good under a leader of 0.4.0.

**The fix brought a bug** (lanes/02, class 3, in no release), which the tester of lanes, a model, showed. We had taken a mover that reported no trouble for one that saw both logs work. In a real outage, one of 0.4.0 so overrode the one that was right, and 900 labels
were frozen for 400. So did one that had just woken from a pause. Now only a mover that has said so for four periods with no lapse counts. `TestOnlyAMoverThatKeepsSeeingBothLogsWorkOverridesAnothersHold` has both.
The same tester showed the cost above (lanes/03): until the leader is upgraded, a cut-off mover holds its lane as in 0.4.0. We keep no second mechanism for that part of a roll.

## More movers than partitions

Class 3, a tester's lead, which the helper for the operator's commands, a model, followed in the simulation. With three movers and two partitions, the first and the third have one lane, and the leader keeps one hold for each lane.
If one of the two is cut off, their reports overwrite each other, so it is never set aside. The rest of a move then took 39 to 155 s in six runs, against 37 to 38 s with four partitions. Every move ended, and every answer was right.

**Fix.** `init` refuses to add a mover to a log that has one for each partition, as it does for a cell's replicas. The extra one never added any speed. A log that has more already keeps them, and this cost.
The test is `TestALogGainsNoMoreMoversThanPartitions`.

**What lost.** The extra mover could stand by. But only a mover with a lane of its own holds the fence, so if the others died the fence would run on through an outage. Naming the mover in its hold needs a new field and rules for a roll.

## A sealed log's erasures

N33 also says that a sealed log's replica reads every erasure again at each start, and a lead that it waits for the next log while it holds a turn.

The lead was true. Requests for past values kept their turns for over a second each while the next log was silent, and all other bulk work waited. They now give the turn up first, which `TestRequestsThatWaitForTheNextLogHoldNoProcessor` shows.

We left the reading as it is. It is what makes a restored or copied disk safe with no record of its own, as `erasure-after-the-seal.md` argues. It takes one call for each 2,048 erasures and one local read for each label, keeps its progress through failures, and holds up only past values.
It did not show as an outage. On real processes, with 199,999 of a sealed log's 200,000 labels erased and its files cached, a restarted replica gave a past value after 0.96 and 0.97 s. Before the erasure that took 1.01 s.
We did not time a disk that is not cached.
