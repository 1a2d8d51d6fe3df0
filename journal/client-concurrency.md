# Lookups that neither queue nor stall

## Two answers, one view

Every request names the client's view, and every answer extends it. With two requests in flight, both answers
extend the same view, and nothing says that they agree with each other. A log could fork a phone by answering the two
differently, and the client would keep only the later head.

| Option | Verdict |
| --- | --- |
| One request at a time | 50 lookups take 50 round trips. |
| Keep the larger head | Unsound, as above. With this, `TestConcurrentAnswersAreProvenConsistent` fails. |
| Throw the late answer away and ask again | Sound, but when a round trip is longer than an epoch a steady stream of lookups can starve one. We reasoned about this and did not build it. |
| **Link the two heads when they differ** | Chosen. |

The log signs once a second, so a late answer is nearly always at a head where the client has been, and the last 32 are
remembered. Otherwise one batch proves that the latest head extends both. That third head is dropped, or it might need linking in its
turn. If the proof gives another root, the client has evidence of a fork for free.

An owned label's state is replaced only if nobody else has replaced it since the round was planned, and a round that loses plans
again. So an update does not wait behind a catch-up that the log is shedding.

## Failing over

A dead replica refuses at once. A paused one says nothing, and the target allows a lookup 100 ms. All these waits are on a simulated clock.

| Policy | One of three replicas paused, 3 ms round trip | Requests for 20 lookups at 150 ms |
| --- | --- | --- |
| No hedge | the lookup is refused at 750 ms | not run |
| Hedge after a fixed 25 ms | not run | 60 |
| **Hedge after 1.5 times the mean round trip and four deviations, at least 25 ms** | median 3 ms, 99th percentile 28 ms, longest 63 ms | 20 |

The first two rows are the same code with `hedges` or `health.begin` changed.

The 63 ms is a client's first lookup, which hedges at 60 ms because it has measured nothing. On a mobile network that lookup is
hedged for no reason. We first lengthened each further hedge by half, and a cold lookup at 150 ms made three requests. Tripling makes it two.

Only the first reply to a request is measured, or a paused replica that woke would teach the client that the network is slow. The loser of a hedge
is not cancelled, since over HTTP/1.1 that closes its connection just when the log is busy.

## When every replica is in trouble

Our first policy had no limit on hedges or retries, and a cold start on separate machines collapsed: what helps against one bad
replica triples the load when all are slow. It also sent requests to replicas that only forward them. Now `Route` is exclusive, and extra
requests come out of a budget. `TestTroubleOnEveryReplicaDoesNotMultiplyTheLoad` makes 3,000 lookups in 3 s against three replicas that are
all overloaded, or all silent. Without the budget (the policy of commit 34de33d) they make 9,000 requests. With it they make 3,657 and 3,825, of which 500 are the burst.
We have not isolated how much of the collapse was the client's.

## What it costs

A request runs in a task of its own, so that the caller can stop waiting. `BenchmarkLookup` replays one reply, with 4 threads on a 32-core machine
whose load average was above 60, so take these as rough.

| | Whole lookup | Its proof alone |
| --- | --- | --- |
| Every signature and VRF proof checked | 309 µs | 225 µs |
| With a `Memo`, as in the fleet | 48 µs | 25 µs |

In the same run a device that owns one label had 1,000 bytes of state. `Clone` took 0.8 µs, `Export` 8 µs and `Restore` 11 µs.
