# Keeping one kind of request from starving another

## The problem

At full size, on 155 cores, 0.5.0 refused lookups with a third of its lookup servers' processors idle. Heads were late, so each server held 8,000 to 9,000 waiting updates,
and those used up the memory for requests. Half of one saturated replica's time went on loading records for calls that it then refused. A profile on one machine also showed that
a lookup cost about 110 µs once lookups queued at the gate, against 87 just below that, so an overload fed itself.

This entry has the serving side's first three changes. [The overload drill](overload-drill.md) found more.

## Memory

Updates counted as short work, like lookups, and each has its owner's token. So neither the limit on bulk work nor the limit on a token bound them.

| Option | Verdict |
| --- | --- |
| Refuse updates while the head is overdue | Not built. It needs a threshold, and does nothing for updates that wait for one range. |
| Three fixed parts | Not built. One edge's token could have had 3,000 lookups waiting in place of 7,000, so shorter stalls would refuse them. |
| **A ceiling on each pool but the lookups', and a small floor under each** | Chosen. Lookups keep a quarter whatever the others do, and nearly all when the others are idle. |

The floor was first a sixteenth. That left one token's lookups 19% beside a full pool of monitoring, where a test requires 20%, so it is a 32nd.

## Refusing as a call is read

A call for earlier values now waits for its turn before it loads the record, and the connection's reader refuses it once 256 of its class wait for each core.
A trial on 0.5.0 had shown that taking the turn first does not end the collapse by itself: all updates were still missed, since the callers tried every cell and then tried again.
The bound that matters is the callers'. This one covers lookup servers of 0.5.0 during a roll, and clusters with so many lookup servers that their bounds add up to too much.

We weighed a bound that follows the measured rate of service. It needs a memory of overload that feeds back on itself, and a fixed length is enough for a second line of defence.
A frame that cancels a call would drop work whose caller has gone, but 0.5.0 ends a connection on an unknown frame. Each class's patience is shorter than its callers' instead.

## A queue with no goroutines

A piped request that found the gate full got a goroutine, a channel and a timer, and the goroutine's stack had to grow again. It now waits as a struct inside its exchange, and gets a warm worker when its place comes up.

`keyferry-fleet bench overload pipeline` offers one core five times its capacity. These are three alternate runs of a8092c7f and fab0ce6d, which differ only by this change, on an idle machine.

| | Before | After |
| --- | --- | --- |
| Answers during the flood, of capacity | 63, 63, 54% | 64, 70, 72% |
| From 2 s after | 89, 113, 99% | 77, 92, 98% |
| Another token's p99, ms | 10.9, 16.6, 13.8 | 3.5, 6.7, 4.0 |
| The replica's memory, MiB | 208, 210, 210 | 151, 157, 153 |

The target is 80%, so this is still a miss. By arithmetic the rest is the cost of reading and refusing four requests for each answer. The second row is no better, and may be worse: the capacity that it is
divided by varied from 37,000 to 49,000 a second between runs. On a busy machine the same comparison gave 56 to 93% for both versions, and showed nothing.

## The small collapses, before and after

Four scripts repeat the links of the collapse on eight cores each. These are three alternate runs of 6f6d00aa and 6f85e207 on a machine with nothing else, which had all four going at once.
The later commit has the pools of memory and [the callers' bounds](bounded-calls.md), and not yet the refusal as a call is read. The host took much of the first run of 0.5.0.

| Load | Figure | 0.5.0 | After |
| --- | --- | --- | --- |
| Heads stall for 25 s under 1,000 updates a second | Lookups missed, of 4,600 | 2,179, 2,429, 2,493 | 0, 0, 0 |
| 600 owners a second monitor in one slow range | Updates' p99, s | 11.8, 2.6, 3.8 | 1.1, 1.1, 1.1 |
| 8,000 more owners monitor at once | Later monitors finished, of 5,000 | 2,227, 2,534, 2,515 | All, each time |
| | Median update, s | 1.3, 1.3, 1.2 | 0.7, 0.7, 0.7 |
| The same with lookup servers of 256 MiB | Median update, s | 1.1, 0.7, 0.7 | 0.7, 0.7, 0.7 |

The first row's misses were all refusals for memory. This machine is faster than the one that the scripts were sized on, so in the other rows 0.5.0 was slow but did not stop.
They therefore show less than we had hoped, and only a run at full size can show that the collapse has gone.
