# Windows stay, and a level lost

Every edge had at least 16 places, and a queue counted as standing only if that one edge's did. So with 200 edges no window stopped anything.
The review proposed one level from the queue's wait, which replies carry and edges apply. Commit "Try one level of refusal beside windows, in simulation" has it, with the comparison.

## Figures

One simulated core answers 5,000 lookups a second, and a refusal costs an eighth of a lookup. Each load lasts 4 s, after a calm one. Each cell has two figures, for round trips of 2 and 70 ms.
All three answered 96% of the capacity or more when twice that was offered, and none let a flood of another token cost a steady edge a lookup.

| Load | Edges | Measure | Windows of 0.7.0 | A level | Windows now |
| --- | ---: | --- | --- | --- | --- |
| Twice the capacity | 2 | Sent for each answer | 1.00; 1.00 | 1.00; 1.00 | 1.00; 1.00 |
| | | Median wait, ms | 20; 78 | 24; 94 | 17; 79 |
| | 200 | Sent for each answer | **1.87; 1.68** | 1.00; 1.00 | 1.00; 1.10 |
| | | Median wait, ms | 110; 237 | **25; 93** | 64; 164 |
| 85% busy, and one stall of 200 ms | 2 | Missed | 0.4%; 1.8% | **4.1%; 5.5%** | None |
| | 200 | Missed | 0.5%; 0.5% | **12.8%; 13.1%** | 0.3%; 0.4% |

The level has the shorter waits under a lasting excess of many edges, and the better p99 in all of those rows. But it drops a lookup where a window holds one, so it turns every stall into misses,
and stalls are far commoner than floods. We tried one tuning of it. A slower level would lose less in a stall, and let more through in a flood. It would also need a new field, which edges of 0.7.0 ignore. They do obey a smaller window.

## What changed

- The 16 places are divided among the token's edges that wait, down to one each. A queue stands once the token's does.
- An edge sends its held searches oldest first, until one is about to expire or one has lately been shed. It used to turn to the newest after 50 ms, so the backlog of a stall starved while it drained.
  That alone took the stall's misses from 0.4 and 1.8% to none with two edges, and from 0.8 and 1.1% to the table's with 200.

With 200 edges the shortest queue is 200 lookups. That is 40 ms here, and about 5 ms on a real server of four cores.
