# One extent for an erasure

## The problem

What an erasure destroyed depended on when each attempt at it ran. Four cases showed that on real processes: a first attempt that stalled
until after its retry (restore/02), a fast clock (restore/07), a retry that a recovery took for a new erasure (restore/18), and a failed erasure whose
value had moved (restore/08). The first three destroyed the next holder's key. There were two functions for what a record covers, `GivesUp` and `covers`,
and a first attempt's write had no condition at all.

## The rule

**All attempts at one request share one extent, and only the logs' heads bound it.** It is every version before the request's first mark on the label.
While no log has taken an attempt, it is every version up to the head at which the first attempt began. `judge` in `erasurelog/extent.go` is the only function that decides this.

## Stopping a stalled attempt

Only the last option was built. The others were judged by reading.

| Option | Verdict |
| --- | --- |
| A lock on the folder | It misses a retry from another machine. |
| Derive the mark's opening from the reference, so that a replica knows the request's mark | A move or a recovery leaves the mark behind, and attempts of 0.7.0 draw theirs. |
| Send the starting size, and spare a value if a mark lies between | The same: the next holder's key may be a copy, with no mark before it. |
| Always read each label, and send `EraseAgain` with its opening | No change to replicas, but the searches made a repeat of 100,000 labels take 90 s where a first erasure took 20. |
| **Send the starting size. The replica refuses if it cannot be sure, and the command then reads just those labels** | Chosen. The second step also serves replicas of 0.7.0, for every label. |

## Argument

- **Order of reads.** An attempt reads each log's head, and then the record. An attempt completes only once the keepers have its outcome. So if a whole record
  has no earlier attempt, none had completed by those heads, and no value up to them is a next holder's. A partial record still sends nothing.
- **The replica's condition.** `EraseSince` destroys nothing if the label has got a value since the starting size. It first allowed that unless the label had been erased or had arrived since,
  which [missed a withdrawal](bugs/a-withdrawn-erasure-destroyed-a-later-value.md). The check is part of the rule that makes the write, so no pause lies between them. A stale size only makes it refuse more.
- **The second look** reads the value first and the keepers' new records after it, and then names the value's opening. If any other erasure has named the label, it exits with 3.
  A label that has a tombstone gets no further value in that log, so it needs no condition.
- **It ends.** An owner who keeps saving beats three looks at most. The command then exits with 3, and a new reference makes a new erasure.
- **Starting heads.** The leader's head has every confirmed save. So has a head that most witnesses have reserved since they started, and a sealed log's. Any other head, from a replica or the folder, is only a lower bound.
  Heads carry the log's timestamp, so they compare across a fork.
- **A retry that could not read the record** counts for nothing once another attempt at its request turns up that could, or once any erasure has completed after one of them.
- **Where no head decides,** a repeat refuses and a recovery names the label. The operator's clock only picks the question: whether to destroy the value, or whether to keep it.
- **Earlier records.** `sizes` of 0.7.0 are latest heads without times. Records of 0.6.1 have none, so an incomplete one is now undated. New fields are optional, and 0.7.0 still finds `sizes`.
- **A roll.** A replica of 0.7.0 refuses the new intent, and every label gets the second look. An operator who still runs 0.7.0 has its bugs.

## What was deleted

The second function for coverage, the rule that dated an erasure by its end if it failed in a successor, the ordering of attempts by their operators' clocks, and the distinction between a silent log and one that has gone.

## Costs

- A repeat asks if no node of the log answered the first attempt and the folder has seen no head that has the value. Release 0.7.0 went by the clock there. We could find no other evidence.
- A recovery asks once more about a value that only a clock puts after such an attempt.
- A first erasure makes one more call for each log. A label that moves while it runs costs a search, as does every label during the roll.

## Wrong guesses

- We first let only an attempt under the same reference end a request. Seed 12 of the new `TestErasureSeeds` finished an undated request under a new reference, as the refusal advises.
  A late retry of the first reference then made the next holder's key impossible to spare.
- We first ordered two attempts only by a log that both knew. `TestAValueIsSparedOnceTheFilledLogHasGone` has none, so a log's leaving the cluster now orders them too.
- A recovery first asked about a label's doubtful erasure only once its sure ones were withdrawn. Seed 82000096 of `TestRecoverySeeds` met that second round, and it now asks about all at once.

## What was left

Three gaps were closed later: [a value that follows the attempt's own mark](bugs/an-erasure-destroyed-a-value-that-followed-its-own-mark.md),
[a successor that the command lacked](bugs/an-erasure-lacked-a-successor.md), and [the clocks of 0.6.1](bugs/a-clock-hid-an-erasure-of-0.6.1.md).

## Seeds that failed for their operator

`TestBackupSeeds` then failed 12 of seeds 0 to 299, and 2 of 200 fresh ones. We first suspected the handling of thefts, but no failing seed that we opened had a thief. Its operator erased an account a second time without `Begin`,
and with no new reference. So an old, complete erasure passed for a rival, and the failed attempt for that one's repeat. The command always reads the record first, and refuses such a request.
The simulated operator now follows the command's steps. `Erase` has since become a method of the attempt that `Begin` returns, so no test can leave that out.

We should have looked for that mistake elsewhere. Seed 212 of `TestRecoverySeeds` then served an erased value. Its operator had destroyed a later value with a plain attempt, which the command would have refused.
The attempt was incomplete, so the record took it for a repeat of an older one, and it did not reach the copy in an abandoned log. That step now includes later values under a new reference, as an operator must.

## Seeds

| Test | Fresh seeds | Result |
| --- | --- | --- |
| `TestErasureSeeds` | 81000000 to 81000299; after the last fix, 81002000 to 81002039 | All pass. A run of 720 more was stopped to free the machine, with no result. |
| `TestRecoverySeeds` | 82000000 to 82000419; after the last fix, 82000420 to 82000509 | 82000096 failed, as above, and passes with its fix. The rest pass. |
