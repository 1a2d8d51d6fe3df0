# A move waits for a straggler

This design lost, and [was taken out](#the-review-took-it-out). Its code is in eac13ea3.

## The problem

A move [did not slow down for one slow voter](a-move-beside-a-slow-machine.md), so that voter stayed behind for as long as the move lasted. If another voter of its partitions then failed, no head came until it had caught up.
In the third run at full size we restarted six slow machines in the move. Four of their old log's voters were still not ready after 90 s, when we stopped. One took 81 s to open its store, and then had 0.4 of a core for 144 s of epochs.

A head needs two cells that have applied its epoch, so nothing but less work can help the slow one. The choice is between the move's pace and a spare copy.

| Option | Verdict |
| --- | --- |
| Never wait | As before. One failure stops updates for an unbounded time. |
| Wait for any voter that is two heads behind | The rule before that. Among dozens of machines it held the move again and again. |
| Wait for any voter that is 5 to 60 s behind | Tried. A voter whose feed has stopped then slowed a simulated move from 29 s to 73, and gained nothing. |
| **The same, once it has been seen to apply an epoch while late** | Chosen. That move takes 29 s again. |

Past a minute a voter counts as failed, so one that cannot follow even a crawl does not hold the move for ever. The crawl is 1,024 frozen labels, or a thousandth of a smaller log.

## The test was wrong

`TestHeadsGoOnIfACellFailsWhileAnotherLagsAMove` delayed a cell's feed by its size. A simulated caller hears nothing during such a delay, and gives up after 0.8 s. We logged that cell's size, and it never grew once the move had begun.
So the test had two failed cells, and no fix could pass it. It now spends the same time after each answer has arrived. Without the new rule it fails, with the cell 32 heads behind and falling back. With it the cell catches up.
It applies a whole answer at once, so the movers see it advance late, and it is 28 heads behind at worst. A real voter advances with each epoch.

The slow cell of `TestOneSlowCellDoesNotSlowAMove` applies nothing either, for the same reason. That test is unchanged, and shows that a stuck voter does not slow a move.

## The price

A voter that can apply only half of the pace now sets the pace. So the target of 80% with one slow cell is met only while that cell manages 80%. In the simulation the move had reached 20% where it would have reached 64%, since a crawl is far slower than the voter.
A voter's restart also slows the move until it has caught up. None of this has been measured on real machines.

## The review took it out

We timed the same simulated move of 1,000 labels at 15 a second, with one voter's feed held to a share of the bytes that the move needs. With no slow voter it takes 76 s.

| The slow voter | With the crawl | Its share of the pace | Without it |
| --- | --- | --- | --- |
| New log, two thirds | 124 s | 61% | 76 s |
| New log, one third | 219 s | 35% | 76 s |
| Old log, two thirds | 129 s | 59% | 76 s |
| Old log, one third | 272 s | 28% | 76 s |

So the slowest of all voters set the pace, and at full size five to seven of 30 are slow at any moment. The move is when lookups cost most, so making it longer is no safe side to err on.
`TestAVoterThatFallsBehindDoesNotSlowAMove` now demands 80% in all four cases, and fails with the crawl.

Crawling only while a partition has no spare voter would add nothing. `Survey.Strain` already slows the move for a voter that a majority needs, and a log that signs no head stops it.
By then the slow voter's backlog exists. So the known issue is back in the README. An operator who values the spare copy more can lower the move's rate.

The replaced test stays, and is again expected to fail. Its seed, times, bytes a second and assertion are the original's. Its fault is milder, and rightly:
the original could pass only by signing a head that one cell had applied. The replacement fails on today's code and passed with the crawl, so it tells a fix from none.

## No rule can meet both targets

The move of those tests feeds the new log 19,000 bytes a second for 67 s, and the slow voter takes 8,000. Once a second cell has failed, a head needs the slow one to hold every epoch.
Borrowing another cell's hashes would not help, since the bytes themselves have not arrived. To be ready within 15 s whenever the failure comes, that voter may never be more than 120,000 bytes behind.
The move then takes at least 144 s, where 80% of its usual pace allows 95. So one of three things must give: the pace beside a slow voter, the time to the next head, or a head's two copies.
We built nothing further. With five voting cells, one slow and one dead leave a majority.
