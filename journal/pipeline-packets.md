# A pipeline's packets and connections

## The problem

Between the test machines a packet costs about 80 µs of processor, nearly as much as a search. With forty edge servers and nine
lookup servers, a connection carries about 550 searches a second. The edge held a search for half the time that answers take,
about a millisecond, so few searches had company, and `Gather` made no difference.

## Spacing

`BenchmarkPipelinePackets` sends searches at random times through a relay that adds 2 ms to the round trip. It counts the relay's reads in
both directions, so it sees no bare acknowledgements, and nothing of congestion control. Medians of three runs:

| Rule | Searches a second | `Gather` | Packets a search | p50, ms | p99, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| No gathering | 550 | | 1.47 | 3.0 | 4.6 |
| Half the mean answer, as in 0.2.0 | 550 | 4 ms | 1.37 | 3.1 | 5.4 |
| | 550 | 8 ms | 1.39 | 3.0 | 6.1 |
| | 1,100 | 4 ms | 0.89 | 3.5 | 6.0 |
| Twice the mean answer (822b586) | 550 | 2 ms | 1.17 | 3.5 | 6.4 |
| | 550 | 4 ms | 0.84 | 4.4 | 7.5 |
| | 550 | 8 ms | 0.61 | 5.5 | 10.1 |
| | 1,100 | 4 ms | 0.47 | 4.9 | 7.9 |
| Four times the quickest answer (daf7290) | 550 | 4 ms | 0.85 | 4.7 | 7.8 |
| | 550 | 8 ms | 0.47 | 6.9 | 11.7 |
| | 1,100 | 4 ms | 0.46 | 5.3 | 11.7 |

The last three rows are from a busy shared machine, and the others from a quiet one.

Twice the mean was wrong on one machine, where the mean is mostly the server's queue and packets are cheap. In one pair of noisy drills it took
the p50 from 0.9 to 1.9 ms. The quickest answer measures distance alone. In one later drill, at a quarter of that load, the p50 was 1.4 ms, so we
have not shown how much this gives back.

We kept `Gather` at 4 ms. Going to 8 would save about 30 µs a search, but takes 4 ms more of the 25 that a lookup may wait.
Halving the number of edge servers saves as much, and adds little to the wait.

A longer space would halve the pace of callers that each wait for an answer. So a packet leaves at once when as many calls are in progress as
have lately been at once. A server also holds an answer while more requests of the same packet are unread. We did not measure those two apart,
and left its 2 ms as it was: answers to one packet leave when the last is ready, so the limit matters only behind a slow search.

## Was it the reader?

Three half-idle whole copies had missed 2.7% at 86,000 lookups a second, and we suspected that a connection's reader checks tokens
itself. `BenchmarkPipelineLimit` has 256 callers, answers of 4 kB and no proving, with both ends in one process:

| Searches a second, medians of three | One connection | Up to four |
| --- | ---: | ---: |
| One token | 28,000 | 38,000 |
| A new token for each | 10,000 | 29,000 |

The check does limit a connection, to 10,000 new tokens a second. **But it cannot explain that run**, since the fleet looks up with one token, which is
checked once. With one token the benchmark is mostly collecting garbage, so 28,000 is a floor. We did not repeat the run, and its cause is still not known.
Two suspects have gone since: the packing table, and the refusal of searches beyond a fixed number in progress.

We left the check on the reader, where a stranger can take no more than one core. An edge instead opens a further connection once 64 searches are in progress
on each that it has, which also lets new searches pass a connection that has stalled. Sharing searches evenly over four would have emptied the packets of all the quiet ones.

## Not worth changing

In a lookup server's profile at 6,000 searches a second, reading requests took 6.7% of its time, writing answers 3.4%, the scheduler 7.2%,
all copying 3.9% and all allocation 3.1%. Proving took 53%. So we left the copies, the timers and the hand-over to a worker as they are.

Batches stay on HTTP. One fills its own packets, and its megabytes would hold up the searches behind it.
