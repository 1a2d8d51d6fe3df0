# What held the wave

## The problem

In [run 5](where-the-time-goes.md#874ae8a1-on-268-cores), 30,000 sleepers closed a second while a quarter of the lookup servers' time was idle. The next run has fewer servers, and the same 120 s.

## The evidence

Run 5 kept no figures for single servers. A later run at a quarter of the size, with seven shared lookup servers of four cores, sampled each one's metrics every second. These are means over 100 s in the middle of its wave.

| Server | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Monitoring that waits | 781 | 899 | 46 | 24 | 77 | 53 | 52 |
| Refused a second | 164 | 376 | 0 | 0 | 0 | 0 | 0 |
| Old log's batches answered a second | 434 | 237 | 246 | 650 | 460 | 462 | 500 |
| Idle cores | 0.61 | 0.49 | 0.50 | 1.06 | 0.66 | 0.85 | 0.78 |
| Stolen cores | 0.08 | 0.20 | 1.20 | 0.02 | 0.08 | 0.04 | 0.21 |

The same two servers were full from the first closing to the last, for 200 s. They held two fifths of all sleepers in flight, and more of those were waiting out a refusal. The others had too few.

## The cause

An edge is meant to send a closing to the holder with fewer calls in progress, which would have levelled those queues. But it did so only if that holder's *searches* had been about as quick.
The sleepers' last searches of the old log were their proofs of the seal, when waits were long and some servers shed. Closings are not timed, so nothing renewed those waits, and they ranked the servers for the rest of the wave.

A wait that is over four seconds old now no longer counts against the holder with fewer calls. Lookup servers choose keepers and forward batches by the same function.
In `TestTheWaitsOfLongAgoKeepNoServerFromBulkCalls`, six servers with such waits worked for 56% of the time, and one for 11%. Now each works for over 99%.

Levelling the idle time above would give the wave about a fifth more processors. **That is calculated.** That run 5 had the same cause is an inference, from the same code and the same order of requests.
An edge in front of real phones also passes on a few searches of a sealed log, so its waits would be less stale than the drill's.

## Our wrong guesses

| Guess | Why not |
| --- | --- |
| The generators have too few sleepers in flight | With 16,700 at 30,000 a second, a closing took 555 ms, which is mostly queueing. More would have joined the same queues. |
| The gate is too narrow | The full servers' cores were the limit, and the others refused nothing. |
| Nothing balances closings | The rule was there, with a test, whose servers had never been timed. |
| The scheduler's poll of the network leaves a full server idle | See below. |

## A full server is still 12 to 15% idle

The two full servers above were, and servers that are overloaded with lookups have been 9 to 11% idle. For the new log that matters more than any function, since the wave gets only what lookups leave.
We replayed 1,000 sleepers' batches, 300 at a time, at one server on three cores of its own.

| Build | Idle |
| --- | --- |
| As it is | 3 to 11%, in ten runs |
| No poll of the network | 11% |
| One more place in the scheduler than cores | 7% |
| `cores = 4` on those three | 6 and 11%, beside 7 and 11% |

So none of those helps here, and this machine does not show the whole effect. We suspect the time that a virtual processor takes to wake, and have not shown it.

## A cheaper batch

The new log's servers set the pace, since the sealed log's have almost no lookups left. On [the small cluster](a-cheaper-sleeper.md#how-we-measured), made to gather, a sleeper took them 0.67 to 0.73 ms, and the old log's 1.3 to 1.5.

| Of the new log's time | Share |
| --- | ---: |
| Two proofs about the copy, mostly reading earlier paths | 24% |
| The owner's token, two thirds of it Ed25519 | 15% |
| Go's scheduler, and turns | 14% |
| The search, and opening records | 10% |
| System calls | 8% |
| Compressing | 3% |
| Upkeep, parsing, allocating and the rest | 26% |

| Change | Its part of the replay's profile before, and after, in three runs each |
| --- | --- |
| A batch is counted and classified without being decoded | 1.3, 2.1, 2.2%; then 1.1, 0.5, 0.8% and about 0.3 for the counts |
| A new task's frame is not cleared, and a search shares another item's task | Growing stacks: 2.9, 2.0, 3.0%; then 1.0, 1.1, 1.4% |
| That second change alone | Taking turns: 6.0, 7.2, 7.2%; then 5.6, 5.7, 6.5% |

Together they took the replay from 8,536, 7,381 and 7,723 batches a second to 9,171, 8,319 and 8,270, alternately on a shared machine. That is 7 to 13%, of which the profile explains about half.
The replay's tokens are already verified and its pages are in the processor's cache, so a real sleeper gains less. **It is still about five times its floor.**
[Three pairs of whole waves](timing-the-gains-of-0.8.0.md#the-wave) against 0.7.0 were too noisy to show the gain.

| Not built | Calculated gain | Why not |
| --- | --- | --- |
| A parser for a token's claims that reads them once | 1 to 2% | It is on the path that authorises everything. |
| A keeper joins two searches for one key | 4% | The two proofs reach it in one call only by chance. |
| The new log's voters answer closings, with their 30 idle cores | Up to half | Their caches are cold, and updates would share their queues. It needs a run at full size of its own. |
| Closings begin before all proofs have ended | Up to 10 s | That changes the load, and delays the proofs. |
