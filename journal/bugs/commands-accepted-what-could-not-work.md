# Commands accepted what could not work

Four leads about the operator's commands, all class 3, from the testers, who were models. Each was true.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a `period` of 10 s, updates end as unknown and `erase` exits with 3. | A replica gives a write 8 s, and a write waits for the next head. | `init` refuses a period over 4 s, so that a write which loses one race still has time. A log that already has a longer one may keep it, so that an upgrade needs no edit, and then has the fault until it is lowered. Longer limits would have had to reach phones and balancers too. | `TestMistakesAreNamedWithTheirLine` |
| A mover with an outdated `config/` passes the dry run, and stalls the move. | It keeps its share of the labels, and knows no log to move them to. | Nodes report the logs that they know. Such a mover is an obstacle, which refuses `start` and shows in `status`. A mover of 0.4.0 does not say. | `TestAMoverThatLacksTheNewLogIsAnObstacle` |
| The forecast of memory is too low late in a move. | It took the mean record of the old log, where most are by then tombstones. | Once 100 labels have moved it takes the new log's mean, if that is larger. | `TestLateInAMoveTheForecastGoesByTheRecordsThatHaveMoved` |
| `import` accepts an empty label. | Only length and prefix were checked. | It is refused with its line. `erase` still takes one, since it may have been imported. | `TestBadRecordsAreNamedWithTheirLine` |

None costs anything at run time.
