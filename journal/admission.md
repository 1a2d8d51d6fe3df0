# One admission scheduler

Release 0.2.0 had a dozen ways to admit work: a probe that shed by pressure, weights from declared lengths, a
count of searches, three sets of slots in the router, a throttle in the cell, and the writer's quarter of the
cores. Each had been added for one failure. None knew what a token had cost, and none acted on a handshake.

We first made each known failure a load of `keyferry-fleet bench overload`, and built the same drill into the
source of 0.2.0. The table has medians of three runs, old and new side by side, on one core with 512 MiB. The
machine's load average was 15 to 38 on 32 cores, so trust only the large differences.

| Load | 0.2.0 | Now |
| --- | --- | --- |
| New connections at five times capacity | 16% of capacity, and 88% of others' heads missed | 81% (77 to 83), none missed |
| The same on 2,000 open connections | 30%, and 80% of heads missed | 91%, none missed |
| The same on a pipeline | 44%, heads 143 ms | 70% (45 to 71), heads 6 ms |
| Stalled uploads | All others refused, in two runs of three | p99 from 2.5 to 2.1 ms |
| 8,192 idle connections | Every new phone dropped | None dropped |
| Monitoring 20,000 versions | p99 from 4.0 to 82 ms | From 4.2 to 7.2 ms |
| The same on four cores | From 2.1 to 1,409 ms | From 1.9 to 11 ms (4.8 to 19.5) |
| Unread batches | From 3.7 to 22 ms, up to 496 MiB | From 4.7 to 13 ms, up to 210 MiB |
| Searches that wait for a head | 61% of others refused | None refused, from 2.2 to 5.1 ms |
| The largest updates | Replica 510 MiB, sequencer 498 | 487 and 234 |
| Syncs | Lookups' p99 62 ms, a sync's 90 | 5.4 and 118 |

The aims were 80% of capacity, and twice the quiet p99. The pipeline misses the first. Unread batches and
monitoring on four cores miss the second, and waiting searches are just over it. We never reproduced the
1,221 MiB that had been reported for unread batches, nor took the old sequencer past its memory.

## The queue is in the kernel

A limit on requests in progress cannot see a lack of processors. A lookup does not block, so about one is in
progress for each core however many wait, and the rest sit in the kernel's list of readable sockets. Go looks
at that list only when a processor has nothing to run, or after 10 ms. That also explains why one sync cost
lookups 60 ms: while its tasks were runnable, the network was hardly polled.

The old probe used this to measure the queue, by sending a byte through a pipe. We turned the probe into the
scheduler's one primitive, `Host.Yield`: send the byte and wait for the poller to report it. That returns when
a processor has run out of work, so it is an idle priority for a runtime that has none. Bulk work calls it after
each slice. The gate lets a little short work start, calls it, and lets some more start. The queue thereby moves
from the kernel to a place where it can be ordered, and nothing has to estimate capacity.

We considered giving every lookup a slot for as long as it computes, and did not build it. It takes a lock on
each search, and every wait for a peer or a head must give the slot back. The gate needs neither. With an edge
token, all of admission takes 150 ns on one core (`go test ./internal/transport/admission -bench FastPath`). A token
whose time is metered takes 870 ns, most of it for two readings of the clock.

## What we guessed wrongly

**That a round should grow when polls are slow.** The idea was to keep lookups going beside work that needs no
admission (478f92f). In a simulated flood of lookups four times dearer than supposed, the round fed on its own
length, and updates waited 123 ms. Rounds are now fixed. Going from 2 ms to half a millisecond took heads beside a
flood from 9.7 to 6.3 ms.

**That a refusal is cheap.** Accepting and closing a connection took about 34 µs, against 450 for serving one.
Closing every surplus connection so took 27% of the core, and left 47 to 58% of capacity. Now the listener closes at
most a thousand a second, and the kernel drops the rest from a backlog of 512 for each core. The usual backlog
of 4,096 would hold over a second of connections. Over HTTP, a request waits its 500 ms before it is refused,
so a connection cannot ask more than twice a second. A pipeline has no such brake. Its refusals take about 1 µs,
which at four for each answer is a fifth of the core, and that is most of why it misses 80%.

**That a short queue is better in a flood.** We built a second mode in the manner of CoDel, which cut the backlog
to a tenth once refusals had lasted (f55df88). It answered 24,700 a second against 26,000, so we dropped it. Its
answers should come sooner, which we did not measure.

**That one memory limit would do.** A token's waiting batches filled its share, and each that got a turn was then
refused the memory for its result. It used a whole core and got no answer at all. An edge server in a wave would
have met the same collapse. So an eighth of the memory is kept for requests that are under way.

**That a waiting task is small.** Each took a proof's buffers from the pool before its turn, and each of those then
grew to the longest proof. Taking the turn first brought monitoring from 435 to 153 MiB.

**That a search which has passed the gate is done with it.** One head woke 1,500 waiting searches, and others' p99
was 103 ms. Passing the gate again brought it to 8 to 10 ms, which we put down to the waking itself. Now only 64
of a token's searches for each core wait on the head, and the rest wait on those.

**That charging long replies by their size would help.** We charged 2 ns a byte, and cut an overdrawn token's batch
short. Others' p99 beside unread batches stayed at 10 ms, so it was never committed. The likely cure is an encoder that can
yield.

## Fairness

At the gate, tokens take turns whatever their rates, which is self-clocked fair queueing with equal weights. One
edge token may have the whole server, and a second token is still served in the next round. Real cost comes in
through a virtual clock for each token. Its rate buys 100 µs a request, and work beyond that queues as if it had
arrived when the debt is paid. A debt never refuses work on an idle server. That matters because we measure
elapsed time, which a stolen processor inflates. For the same reason one reading counts for at most 20 ms.

A request keeps its place for all of its turns. If requests shared the processors, a backlog would have them all run
out of time together.

## What is still outside

Applying an epoch, merging, and a mover's scans take no turns. The registrar keeps its own slots behind the gate. A
request that one server passes to another does not name its token, so there it counts as a token of its own.

## Retries

Eight loops that tried something again now share `retry.Policy`. We did not take a back-off library, because the
simulator must own every sleep and every random number, and an adapter would be as long as the loop. The pause is
fixed, as it was in each of them, and a refusal's hint now lengthens it everywhere.
