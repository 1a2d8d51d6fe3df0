# A tenth too little

**Open.** Why did the loss of one lookup server in seven cost a third of the lookups? We know where the time went. We have not reproduced the collapse on one machine, and our one fix showed no gain.

## What happened

In `deploy/fleet/quarter.toml` on 845f31c1, a shared lookup server was killed at 75% moved and was away for 26 s. In the worst ten seconds 37% of lookups were missed, and updates took up to 20 s.
It did not outlast its cause: all lookups were answered 12 s after the restart.

| All lookup servers, from the machines' samples | Before | 5 to 15 s after the kill |
| --- | ---: | ---: |
| Cores of their processes | 14.9 | 13.7 |
| Lookups answered a second | 50,000 | 32,000 to 36,000 |
| Processor time for each | 300 µs | 380 to 430 µs |
| Packets sent a second | 29,000 | 60,000 |
| Megabytes sent a second | 324 | 262 |
| Idle time of the voters' machines | 10% | 0% |

**The idle fifth was no reserve.** A survivor had 2.3 of its four cores before, and 2.2 to 2.5 when it was refusing. Its tunnel, the kernel and the host took most of the idle time as the packets doubled.
One survivor was already losing a third of its time to its host. So there was 8% less time, and each answer cost 30 to 40% more.

## Where the time went

These are five-second profiles of three servers. The earlier ones are from 60% moved, when no lookup was missed.

| | Server 2 | Server 3 | Server 4 |
| --- | ---: | ---: | ---: |
| Time in proofs, earlier and then | 52%, 45% | 45%, 35% | 48%, 39% |
| Time in `forward` and `ServeAsk`, earlier and then | 4%, 14% | 4%, 17% | 3%, 21% |
| Edges' requests that waited for another server | 447 | 1,800 | 738 |
| Other servers' requests that waited for a core | 1,304 | 248 | 955 |

**Searches that are passed on escape the edge's window.** The code and these counts suggest this chain:

1. Two labels in seven have one holder left. The edge spills or hedges their searches to a stand-in when that holder is slow.
2. The stand-in does not know why it was asked. It prefers the holders too, so it passes the search to the same server, with hedges and retries of its own.
3. There the search joins the queue for other lookup servers, which is granted no window. So the excess no longer stays with its sender.
4. That queue keeps a search for 500 ms, and its caller gives up after 400 and may ask again. About 30,000 lookups were missed as such a call timed out, and 49,000 for lack of a place for one.
5. Stand-ins that do borrow take the voters' last idle time.

Each such search takes the time of two servers, and smaller packets. Borrowing itself took about 1% of a lookup server's time.
Heads stayed about 2 s old, so the log was not what updates waited for. We suspect the full voters, of which one was already not ready, but have no profile of them. We did not count phones' retries.

## What did not reproduce it

**Delays in the simulation.** With seven servers and 10,000 searches, we killed one holder of a label and delayed the other by up to 500 ms, and a third of all other calls too.
The edge made 6% more calls, 130 were passed on, 346 records were borrowed and 9 searches were missed. Work has no price there, and the edge has no window, so no cure slows anything else.

**The overload drill,** on an idle machine of 32 cores:

```sh
keyferry-fleet drill overload --lookup-servers 7 --phases before --triggers capacity+slow-lookup \
    --scale 0.0005 --lookups 14000 --length 12s --patience 20s --squeeze 1.3
```

It offers 20,000 lookups a second while one server has a third of its share, which takes 9.5% of their time away. Each row is one run, and each run gauges its own share.

| Code | Squeeze | Cores a server | Busy before, at 14,000 | Answered a second in the strike |
| --- | ---: | ---: | ---: | ---: |
| As it is | 1.15 | 0.24 | 95% | 15,600 |
| As it is | 1.3 | 0.21 | 100% | 12,400 |
| With option 1 | 1.15 | 0.30 | 94% | 17,100, and the generator lagged |
| With option 1 | 1.3 | 0.21 | 101% | 9,800 |
| With option 1 | 1.5 | 0.20 | 99% | 12,900 |

The third run of the present code passed our time limit. In the second, full servers lost 9.5% of their time and 12% of their answers, which is as it should be.
The drill has two edges and not eight, no move, no dead server, idle voters, and packets that cost little. We do not know which of those matters.

## The options

| Option | Verdict |
| --- | --- |
| 1. An edge neither hedges nor spills while most servers' windows have been full in the last 2 s. | Built in 83848fc0, and taken out. Over whole runs, searches that called another server fell from 1.5% to 0.7%. No gain in answers showed, and it gives up the hedge past a server that dies. |
| 2. The edge marks a search as meant for a stand-in, which borrows or refuses, and never passes it to a holder. | Not built, and our choice. It removes steps 2 to 4, where option 1 guesses when they do harm. It needs a flag in the pipeline's request. The voters' budget then bounds the spill, and it must be small enough for voters that are nine tenths busy. |
| 3. Servers grant each other windows. | Not built. It also covers phones that have no edge, but the stand-in still pays for each search that it holds. |
| 4. A search that was passed on waits for less than its caller does. | Not built. It is small and ends the retries of step 4, but we had no run to judge it by. |
| 5. A third holder. | Not built. No label would be left with one, for half as much memory again in records. |

[Options 1 and 2 have since been measured](the-drill-on-the-workers.md#a-lost-lookup-server) with a dead server, and neither was kept.

First the overload drill needs a trigger that kills one lookup server in a move, with several edges. Until then, judge a cluster's reserve by what its servers answer when full, and not by their machines' idle time.
