# A generator that stays out of the figures

## The problem

In [the run on 234 cores](the-whole-story.md) the generators lagged 59 ms at p99 in the wave, against a limit of 5, and never sent a quarter of the lookups that were missed.
Late in the move the lag had spikes, whose height grew from 5 ms to 30 over fifteen minutes. Making devices took over six minutes and the final check seven, on machines that are paid for by the minute.

Unless they are marked as full size, the figures below are from one shared machine of 32 cores, often with twice that much work. So we compared processor time, side by side, and could not measure a lag of 5 ms at all.

## The spikes

We suspected the history and the collector. The history is a hundredth of the labels, and did not show in a profile. What grew as the spikes did was the part of the heap that has pointers,
and most of that was the 16,000 devices kept between their updates. Three shards ran side by side for 90 s, each with 3,000 lookups and 300 updates a second:

| | Processor time to mark, a cycle | Of that, taken from lookups | Length |
| --- | ---: | ---: | ---: |
| Before | 160 to 230 ms | 4 to 18 ms | 27 to 51 ms |
| Devices kept as exported bytes (7b6cc3c) | 80 to 95 | 7 to 15 | 19 to 35 |
| And the collector started early (9b4d4ad) | 65 to 100 | 0 to 7 | 10 to 22 |

Those are the last five cycles of each, but the two lower rows leave out one that met a stall of the machine. The collector normally starts a few megabytes before its goal, so any burst makes every goroutine that allocates help it. Started at half of the way, it hardly needs to.
A first try of that showed nothing, since on a starved machine its own workers do not run either. Once the edge kept 4 GiB of tops, three times the live heap no longer fitted, so garbage is also bounded by the machine's memory.

Backing the whole heap with huge pages saved 3%, which was within the noise, and we left it out. The pool of workers saved 0 to 2% and no lag, so it went (b642c18).

In [the first run on 128 cores](on-128-cores.md), with 28 generators and 60% moved, most lagged 1.0 to 1.5 ms at p99 in each 10 s. About eight slower machines, which took over 4 cores where others took 3, still had periods of 5 to 27.
We have no such figure for a wave.

A lookup costs the generator what it did. Of 550 µs with a cold memo, 37% is VRF proofs, 9% prefix paths and 7% allocation.

## The wave

- **Lookups went unsent** once half a second's worth were waiting, though a phone waits longer than that. The limit is now 3 s.
- **One slow server did hold up all the sleepers.** The client times only lookups, and the sleepers' process makes none, so it chose between two holders at random. With a fixed number in flight,
  nearly all of them end up waiting for the slowest. It now asks the holder that owes it the fewest answers (6623a0d). That follows from reading the code: we have no run with unequal servers.
- **The number in flight was no limit.** One in 120 leaves each a second, and ten requests of 50 ms take half of that. In the run on 234 cores each took 4.5 s, so the servers set the pace.
- **A niceness lets a thread finish its turn** before one that wakes. Under Linux's idle policy it gives way at once. The child inherits that from a thread set aside for it, which at first then ended.
  A node dies with the thread that started it, so now and then that killed part of a drill's own cluster. The thread now stays (982800d).

## Making devices

A replica that is asked about a past head gathers its trees from all the others. A head's devices already shared one holder, but their contacts were anywhere. Putting those on the same holder would have
spared the real servers some forwarding. So each head draws one more holder for first contacts, one for second contacts and so on, which leaves any one device as it was. With 24 replicas and 4.7 million heads,
the mirror's time for a device fell from 7.9 ms to 5.7 to 6.1. At full size a generator then made 315 sleepers a second, where it had made 240, so all devices took 4.5 minutes. Giving phones
their past heads took the small voters 25 s more, and now happens meanwhile.

We had hoped for more. But a prefix tree is cut by search key, so every step of a ladder is on another replica whoever holds the label. We did not build two cheaper ways. Fewer heads would let the servers' caches
serve more of the wave, and making sleepers during the move would disturb what is being measured.

## The final check

Its batches of 500 went to any server, which passed most of each on, and all shards together had 200,000 answers in the servers' memory. Three shards checked about 9,400 labels a second and the rest 3,500, and we do not know why they differed.
Batches now have 128 labels with the same holders. With three servers, where little was passed on anyway, that took the old log from 110 µs a label to 98.

Then the generator is the limit: 85% of its time is VRF proofs that it has never seen. A phone that knows of the seal would skip two thirds of those, and the old log altogether. We kept asking, since nothing else reads every label there.

## Making it smaller

The fleet had its own HTTP transport, with three pools sized from the rates. Once pipelines carried nearly everything it served only syncs and tops, and it went (0afa43f), as did the routes for hundreds of follower cells.
With the other things that were written twice, that was about 700 lines. We looked for 2,500 and did not find them: the rest is checks, or commands that the manual shows. The build's foreman could lose about 190
by calling its workers in place of being asked, but only a full-size run would test that.
