# Lookups beside a wave, an epoch and a burst

[The full-size wave](the-whole-story.md) gave lookups a p99 of 770 ms, and refused most of its misses for memory. Every figure here is from a shared
machine with a load average of 20 to 80, whose cores changed speed by up to a half within minutes. Our processes had a high share of it. We first compared
runs made one after another, and learned little. Only runs side by side, or in alternate seconds, were worth having.

## Why memory

We recorded the requests of 5,000 sleepers, and replayed them, 1,000 at a time, to one lookup server of four cores. Other threads took a fifth of those
cores, as a tunnel does. Near its capacity the server refused lookups for memory, as at full size. But it did that with no sleepers too, once lookups
overloaded it. So the refusal only says that a queue is long. Reading the code gave three reasons why it was long, and the room for it small.

- **Bulk work kept a quarter of each of its cores**, which is 1.5 of eight, until 4,000 lookups waited. A slow machine that lookups nearly filled was so overloaded.
- **That threshold could not be reached.** A waiting batch held 290 kB for tasks that it had yet to need, so sleepers filled their five eighths of the memory. That left one token room for 2,000 lookups.
- **Standing back was a loop of yields.** Go takes tasks from another processor's queue only if the network has none ready, and a yielding task is always ready. So it could spin beside waiting lookups.

Now bulk work sleeps while any lookup waits, and keeps a quarter of one core in all (108f4e1). A batch takes its first turn before its tasks, and since requests
finish in order, that alone keeps few under way. No count of places was needed. Bulk work has at most half of the memory.

| Option | Verdict |
| --- | --- |
| Give back the 256 MB that [was cut](a-full-server.md) | Not needed: a thousand sleepers now wait in 17 MB. The old log's forecast at full size leaves only 250 MB. |
| Run bulk work on threads of idle priority | Not built. A thread cannot get its priority back, so each proof would change threads, and would hold locks that lookups need. |
| More turns than cores, for those that wait for the disk | Not built. At full size 0.6 of six turns was waiting, and lookups and the tunnel leave fewer than five cores. We did not test with a cold disk. |
| Let monitoring wait 2.5 s (108f4e1) | Undone (bb41e48). Callers who wait 2 s got half as many answers from a full queue. It waits 1.5 s. |
| Count a waiting lookup as 8 kB, and not 16 | Dropped. We measured 13 kB of stack for each. |

At 32,000 lookups a second, in a slow spell, the old code had a median of 92 ms and refused 1,074 in its last seven seconds. The new had 12 ms and refused none then, but its p99 was still 213 ms.
In a quick spell both had a p99 near 40 ms. A whole wave on four lookup servers of one core for each log, with 4,000 sleepers in flight and the old log's servers 75% busy on average,
had a p99 of 21 ms and missed nothing. A queued lookup costs about a fifth more than one that is not, so an overloaded server is slow to recover. We left that.

## The move

Most of the lookups that the move missed as behind came when an epoch of 10,000 to 30,000 tombstones was followed by one of 60,000 to 80,000. We take it that two passes had fallen into one epoch, and that both holders of a label then lagged.
Such a search now goes to a replica. Smoothing the tombstones would keep labels frozen for longer, so we did not build it.

No server can refuse an epoch, so only the fence can give it relief. Movers now hold it for a server that is strained or two heads behind (53c445a). At first one look was enough,
and [on 128 cores](on-128-cores.md) the movers logged holds while no lookup machine was 75% busy. We did not find their cause. It now takes two looks in a row (4ba30bf).

| Owners a second, for 10 s, on nodes of one core | Lookups' p99 | Updates' p99 | Missed | Labels moved a second | Last owner done after |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1,000 | 23 ms | 1.6 s | 0 | 6,000 throughout | 16 s |
| 2,500 | 270 ms | 8.3 s | 0 | 340, and 6,000 afterwards | 59 s |

The rule is coarse. At 58,000 labels a second, lookup servers of two cores lagged by less than an epoch, so the move kept its pace, and lookups at the fence waited 300 ms.
In that small log they were over 1% of all. At full size they are under half of that. A rule that set the pace, where this one only stops the fence, would do better.

## An epoch on a lookup server

An epoch took half of the cores until it was done. It now sleeps while lookups wait (20f8d25). Of two servers side by side, the one that slept had the lower p99 at all four rates that we tried.

It also rests for half of its first 250 ms (8c6f3d7), so that the kernel has a core. Two servers side by side showed a large gain, which changed sides when we swapped their cores.
So we had each server rest in even seconds only:

| Lookups a second | p99 with rests, on two servers | Without |
| ---: | ---: | ---: |
| 20,000 | 6.8 and 8.4 ms | 7.6 and 23 |
| 25,000 | 81 and 9.6 | 7.6 and 23 |

We take the 81 for a stall of the machine. That is weak evidence, and we kept the rests because a large epoch's head comes later than that anyway.

## A burst of connections

We had [put the bad runs down to the busy machine](the-tail-of-lookups.md), wrongly. The kernel's backlog was full, which is 200 ms, so every caller hedged. That is one and a half times the capacity, and
two refusals a millisecond barely drained the excess.

| Listener | p99 from 2 s after, in three runs | Missed | Answers in a flood of five times capacity |
| --- | --- | --- | ---: |
| Two refusals a millisecond | 238, 158, 236 ms | 4 to 9% | 79% |
| The same, with a backlog of 96 | 64, 69, 67 | 0.3 to 3% | 78% |
| Four | 64, 27, 33 | 0 | 74% |
| Eight | 10, 15, 24 | 0 | 69% |
| Six, closed straight from the socket (19defef) | 11, 9, 9 | 0 | 72%, and 83% on a quieter machine |

Nine later runs were less clean: three had a p99 of 65 ms, and two of those missed about 1%.

## What is still missed

A flood on a pipeline gets 66% of capacity, against 80, and the share falls as lookups get cheaper. On one core, unread batches take others' p99 from 2 to 8 ms. A trace put that on
assembling and compressing replies of 8 MB. A limit of 2 MB gave 7 and 13 ms against 10 and 15, which is not worth the further round trips.
