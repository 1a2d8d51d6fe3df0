# Classes get a fixed order

## The problem

Each class had a least weight *on top of* its usual part, and five classes of work that can wait had one each. So backlogs of monitoring, syncs and updates
took a fifth of a server from lookups, and peers' bulk reads and the move took more. Lookups that another server passed on had no usual part, so they got what a flood gets.

## The design

The tree of queues stays. Three things changed, and [the README](../internal/transport/admission/README.md) has the table.

- All work that can wait hangs under one node, whose share is 9.5%, less those of updates and handshakes while they wait. That includes what one server's monitoring asks of others and of voters.
- A share is a fixed figure, and no longer the sum of two. Ties go by the order.
- Peers' lookups and loans weigh at least 0.4 against the tokens, and wait for 300 ms at most. A ticket can take its caller's own limit.

| Option | Why not |
| --- | --- |
| Strict priority, with a bucket of credit for each cap | Argued, not built. The caps sum to over 100%, and idle time still needs weights, so it adds a mechanism beside the fair queue. A class that is within its share already goes first there. |
| Epochs strictly first | An epoch takes 100 to 300 ms of each second, which every lookup would then wait. They keep a third, and take all once late. |
| A fixed cap for handshakes | With no edge they are 40% of the work, and must go on beside one token's flood. A crowd must leave lookups 70%. No one figure does both, so their cap follows their usual part. So does that of updates. |
| A large cap that falls to a floor once a class exceeds it | A cliff: a little more demand would get far fewer answers. |
| A floor of 5% | The usual syncs and monitoring need a twelfth of a full-size server. |
| Shedding second attempts first | A second attempt is nearly always a lookup that was saved from a dead server. |

## Figures

Every earlier test of the package passes with its limits unchanged.

One simulated core has steady lookups for 12 s. For the last 10, five other classes each offer a quarter of it.

| Lookups need | Refused before | Refused now | Their longest wait now |
| --- | ---: | ---: | ---: |
| 80% | 4.0% | None | 3 ms |
| 90% | 12.4% | None | 3 ms |
| 95% | 16.0% | 3.4% | 479 ms |

With edges at 90% and a lost server's lookups at 20%, 47% of the passed-on searches and 43% of the loans were refused. None is now, and the edges bear the excess.

## What we guessed wrongly

**That a class's usual part is enough for it.** With exactly that, its queue stood all through a flood of lookups, so the part faded, and 14% of the usual updates were refused in half a minute.
Updates that came ten at a time never had a usual part at all, since 20 ms of queue counted as congestion, and 39% were refused. The share is now a quarter above the usual part,
and updates are congested only after 250 ms. `TestTheUsualUpdatesKeepUpThroughALongFloodOfLookups` shows it.

**That epochs could come out of the same share.** On 27 machines a lookup server's turns went 60% to lookups, 18% to epochs, 6% to syncs and monitoring, 3% to updates and up to 9% to background work.
With that mix on a full simulated server, and a share of 9% that waiting epochs reduced, 13% of the usual monitoring was refused. The share is now 9.5%, and epochs leave it alone. The table above is from before both changes.
Background work does not fit beside them, so a move slows while lookups fill a server.

## The wave

`drill wave --scale 0.0004 --sleepers 8000 --in-flight 3000 --lookups 1500 --cores 1 --replicas 1`, with all processes on four cores of a busy machine. No run missed a lookup.
The host's speed varied by 40%, so each time has beside it what a sleeper cost the servers. The runs' spread is wider than any difference.

| Programs | Closed in, s (ms for each sleeper) |
| --- | --- |
| 0.7.0 | 21.4 (2.81), 19.7 (2.84), 17.6 (2.36) |
| The fixed order | 24.6 (2.86), 14.8 (2.14) |
| The same, with phones in arrears as a line at the gate | 13.5 (2.02), 21.3 (2.60) |

That last step removes a queue with its own memory and patience, but no lines.

## Floods, on real processes

All ran on four cores of a busy machine, with their generators. The later programs have other changes of the same day too.

`drill overload --at-the-limit --triggers backlog --share 0.105 --lookups 1800`, once each, with servers that were 85% busy before it:

| Nodes | Lookups' p99 in the backlog's two stretches of 5 s, ms | Missed | Monitoring's p99 in the whole run, ms |
| --- | --- | ---: | ---: |
| 0.7.0 | 459, 303 | 1 | 1,753 |
| Now | 215, 236 | 0 | 696 |

`bench overload`, alternately. Each figure is one run.

| Flood | Measure | Before | Now |
| --- | --- | --- | --- |
| `pipeline` | Answered, % of capacity | 76, 79 | 81, 77 |
| `edge` | The same | 94, 87, 92 | 102, 97, 97 |
| | Of those, % within 25 ms | 99, 76, 77 | 79, 78, 78 |
| `wave` | Phones answered a second | 272 | 280 |
| `handshakes` | Answered, % of capacity | 78, 91, 90, 118, 108, 150, 101 | 109, 49, 90, 82, 126, 126, 133 |
| | Others missed, % | 5.8, 0.2, 1.2, 0, 0, 0, 8.3 | 0, 17, 0, 35, 14, 2.7, 0 |

**The last row may be worse, and we could not tell.** One more earlier run missed 76% while tests shared its cores. We know no cause, since handshakes weigh a little less against lookups than they did. It needs quiet cores.
One run of all the other floods, just after the first change, missed no bystander. The drill's first mode has not been run on these changes.
