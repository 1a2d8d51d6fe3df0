# One packet for a packet

## The problem

In [the run on 234 cores](the-whole-story.md), an old lookup server at 20,000 searches a second spent 1.4 cores in its tunnels, and about one more on reading,
writing and waking. For 128 cores it had to take 37,000. Two things stood out once we counted packets and not searches.

- **A pipeline's packets do not grow with its load.** An edge that gathers for 4 ms sends 250 a second, and gets as many back. So 32 edges cost a server 16,000 packets a second, or 1.3 cores, before any search.
- **Everything else still went over HTTP,** with two packets for each request, and up to two bare acknowledgements, since the next request on that connection is far off. A sleeper makes about six such requests.

## What we chose (ca86471)

- **Every short request goes on the pipeline.** It is marked quick or slow. A slow one leaves with the next search, and so does its answer. Where there are no searches, as among sleepers, slow ones gather for four times as long.
- **The answers to one packet leave together.** The server used to wait until nothing was in progress on the connection, which an update would never let happen.
- **The space between packets grows as a server fills.** It was at first one and a half times the usual answer, at most four round trips and 8 ms. The figures below are of that rule.
- **Requests with no token share one account** on all pipelines. Over HTTP each takes a connection, which bounds them. A stranger can use that account up, so an edge then asks over HTTP.

`BenchmarkPipelinePackets` now counts the kernel's segments, bare acknowledgements included, with an update for every 25 searches and one search in 40 waiting for a lease. Single runs on a busy shared machine:

| | 550 a second: packets a search | p50, ms | 1,100 a second: packets | p50, ms |
| --- | ---: | ---: | ---: | ---: |
| Before, gathering 4 ms | 1.01 | 5.1 | 0.62 | 5.2 |
| Before, set to 8 ms | 0.67 | 7.1 | 0.46 | 7.4 |
| Our first try | 0.89 | 5.0 | 0.44 | 5.4 |
| As chosen | 0.76 | 5.4 | 0.43 | 5.8 |

The benchmark's server is idle, so the space stays near 5 ms. In our first try a slow request left at once if no other slow one had lately, and so had its own packet after all.

Early in the move of [the first run on 128 cores](on-128-cores.md), an old lookup server then took about 33,000 searches a second with 1.1 cores of tunnels. That is 33 µs a search, from 70. The process spent about 35 µs a search
on reading, writing and waking, from 50. Those runs differ in much else, bytes above all. **So the tunnels' cost was halved, and the process's was not.**

In two small waves side by side on one machine, where packets are cheap, a sleeper cost the servers 1.03 ms against 1.35.

**That rule was too eager.** It took distance for load. Late in that move the median lookup took 8 to 11 ms, while a server's queue averaged half a millisecond and no machine was over 5.7 cores of 8.
So the space is now two round trips, at most 4 ms, and grows to 8 only as answers come to take 16. A server also holds an answer for 1 ms and not 2, since a search that waits for a lease misses either.

## What did not pay

**One worker for all the searches of a packet** (7480a9b). Waking and parking workers was a third of the process's overhead in the real profile. So one worker took a packet's searches in turn, and handed
the rest on when one was about to wait. In `BenchmarkPipelineOverhead` it cost 15 to 23 µs a search against 16 to 25, in six pairs of runs, and threads slept a quarter to a half more often.
We were wrong about the cause: most wake-ups belong to the packet, and not to its searches.

**Tables of multiples for a token's signature** (bc46284). An edge used to pick a label's holder at random, so each of an owner's requests could meet a server that had yet to check its token. It now keeps to one holder
unless that is the busier, and a sleeper's token is checked once in each log. Tables took a lookup with a new token from 145–155 µs to 103–133. That is about 2% of a sleeper, for a hundred lines of
signature checking of our own in front of every update. We kept the standard library's.

We also looked for the 24% that [a new connection](one-core.md#release-040) had lost. In three runs side by side it took 430 to 519 µs, and 0.3.0 449 to 505. A new token took 145 to 155 against 144 to 151. We found nothing to mend.

## Two faults

- **A busy caller took its own queue for a server's silence.** Go runs a task that a timer wakes before those that the network has. With 4.5 s of runnable work on one core, a healthy connection was closed in both of two tries.
  A silent heartbeat now goes through the network's queue before it counts.
- **A pipeline ignored `Reconnect`.** Closing it would make every search wait for a handshake just when the server is in trouble. So the marked request tries a new connection, which replaces the old one once it has answered.
