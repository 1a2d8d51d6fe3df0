# Crowds of phones: shares, handshakes, and who goes first

[Admission](admission.md) was built against one token doing its worst. These faults came from many tokens, each doing nothing wrong.
The figures are single runs of `bench overload` (43be037) on one core of a shared machine, whose load average was 40 to 110 on 32 cores.

## An edge server among phones

Phones overloaded a core by half, and an edge server that asked for a tenth of it lost 89% of its lookups. Each token had one turn in a rotation of
thousands. Each of the edge's requests also took a later place than the one before, even if that one timed out.

Now each account has a line, and only the first of a line has a place, so giving up costs nothing. An account's step in virtual time is inverse to its rate.

Plain weights would not do, on paper. An edge's rate may be 100,000 times a phone's, so a phone would wait out 100,000 requests of a flood. Letting every
newcomer go first starves the edge, since a crowd is all newcomers. So a weight is relative to the geometric mean of the rates that are waiting, and is held
between a half and the number of lines. The edge then missed nothing, with a p99 of 41 ms.

A pipeline was also refused for the whole gate's backlog, whoever had made it. Now others' backlog counts for at most eight times its own.

## A burst of new connections

Clients hedge after 60 ms, and handshakes queued for 300. Once the queue was full every connection was made twice, which at 75% busy is more than
capacity, so the queue stayed full.

Serving the newest first ends that, since whoever is served has not hedged. Our first version always did so (4d1b91b), and the benchmark's own set-up then failed: with
16 callers who kept connecting, the oldest starved and was refused. Now the queue is a stack only beyond 40 a core (fdf82a9).

The kernel's backlog is a queue too, and cannot be reordered. It fills when the server pauses between refusals, so the server has to refuse faster, which costs it in a flood.

| Version | Median wait before the burst | From 2 s after | Answers in a flood of five times capacity |
| --- | ---: | ---: | ---: |
| A queue, and one refusal a millisecond | 7.4 ms | 324 ms | 84% |
| Always a stack, and four | 3.1 | 3.4 | 66% |
| A stack beyond 40, and two (chosen) | 4.8 | 9.3 | 85% |

In the chosen run the p99 after the burst was still 211 ms, against 14 before, and 0.6% were missed. We did not find out whether that was the busy machine.

## Lookups, updates, and then the move

- A request for bulk work passed the gate as a lookup, so a wave's phones stood in the lookups' queue. They now have a lane behind it.
  Beside monitoring at one and a half times capacity, an edge's p99 went from 29 ms to 6.7, against about 5 alone.
- An update was written at once, and queued only for its proof, where a refusal left its outcome unknown. Now it queues before it writes, and its proof keeps that place.
- Updates shared a class with the move's writes, and monitoring with its precomputation, in order of arrival. The move fills idle processors by design, so they
  waited behind its whole backlog. Now updates go before both, and precomputation last. The fence waits for that, so the move slows with its labels still writable.

These last two have tests on a simulated core, and no measurement before and after.

## A whole wave on nodes of one core

`drill wave --cores 1` with two lookup servers a log, at 3,000 lookups a second, kept the lookup servers nearly full for the length of the wave.

- With 1,000 updates a second throughout, no lookup or update was missed. Updates had a p99 of 1.9 s and heads were 1.1 s old, through the move and the wave.
- With 16,000 sleepers, the wave's steady part had a lookup p99 of 18 ms. But its first seconds had 242 ms, and 72 lookups failed with a reset connection.
  A pipeline that grew busy had put searches on a further connection that was still among the wave's handshakes. Now a further connection gets no call until it is up (b54a527).

Two more runs then missed nothing. Their p99s were 112 and 262 ms, but the machine's load average had risen to 56 and 75, and the generator's own lag to 8 and 42 ms.
So a p99 of 50 ms over a whole wave has not been shown. [The tail of lookups](the-tail-of-lookups.md) goes on from here.
