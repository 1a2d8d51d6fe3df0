# A ceiling for the fence

## The problem

Once [the mover was cheaper](a-cheaper-mover.md), a move with no limit on its rate could outrun the lookup servers. No head waits for those, so
the fence went on gaining a quarter in each second. The guard acted only after two looks had each found most of them two heads behind.
It then cut the move to a crawl, and the fence later set off again at its best pace.

## Options

| Option | Outcome |
| --- | --- |
| Act on the first look | Not built. It gains one second of about five, and [an eager guard](a-move-beside-a-slow-machine.md) once cut the pace to a quarter. |
| Cut the pace by a part at each sign of lag | Not built. Lag shows only after the fence has passed the servers' pace. |
| **Have the servers say how long their epochs take** | Chosen. That gives their pace before the fence reaches it. |

Each lookup server keeps a mean of its last epochs' leaves, and of their time by the clock. A mover takes the median server of each log, and holds the
fence to the pace at which that one would spend three quarters of a period applying. The limit rises steadily between looks, so epochs stay even.

The ceiling is one more hold, so it can only delay freezing. It is never under 1,024 labels a second, a slow minority cannot lower it,
and a server that does not answer, such as one of release 0.5.0, sets none.

In a model, our first constants still let one step pass the servers' capacity. They ignored epochs under a quarter of a period, and let the fence save two periods' allowance.

## What it gains

These are single runs of `drill move` with `--move-rate 40000`, on a machine with a load average of 70 to 100.

| 200,000 labels, with three lookup servers pinned to one core, and the rest on four | Without | With |
| --- | ---: | ---: |
| Head age, p99, s | 7.3 | 4.1 |
| Update, p99, s | 7.5 | 4.5 |
| Lookups missed | 8 of 2,691 | 5 of 2,291 |
| The move, s | 49 | 41 |

**It helps, but lookups are still missed.** In both runs the worst ten seconds were the move's first. The fence sets off at 4,096 labels a second, before any
epoch has been timed. The time also leaves out decoding an epoch, and three quarters may be too much for a core that serves two logs.

With the whole cluster on three cores, two pairs of runs showed no gain: head ages of 2.0 and 3.0 s with one lookup missed, against 1.9 and 2.0 with none.

At full size and 17,000 labels a second, an epoch took 0.19 s of processor time on four workers. So the ceiling should not bind there. We have not run it there.

## What did limit the pace at full size

On 127 cores the move took 150 s to climb from 10,000 labels a second to 26,000, and heads were 2.3 to 2.6 s old at p99. We suspected the
lookup servers' rests while they apply. These figures, from one sample at about 17,000 a second, point to the voters instead.

| Since the start, with about 110 epochs of the move | Old log | New log |
| --- | ---: | ---: |
| Heads that took over half a second | 46 | 34 |
| Over a second | 3 | 17 |
| Writes that the leader shed | 48,000 | 51,000 |

About 85,000 labels were frozen, which is just the pacer's bound of five seconds' worth. By the two logs' counts a label took 4.3 epochs, where two would
do: its copy was 1.5 late, and its tombstone 0.75. We calculate that the pace can then gain only about 1% a second, as it did. A head that takes
over a period also cuts the room for bulk writes, which probably caused the shedding.

The slowest voters' machines were fully busy. Each has one core and a voter of each log, and neither process gives way to the other's epoch. We did not isolate that.
Two things are untried: separate machines for each log's voters, and a bound of six seconds, which should double the climb and add a second to an update that meets its label.
