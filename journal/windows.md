# Windows: an excess waits at its edge

## The problem

A server must read each request that it refuses. At five times its capacity that took a third of it, and no order at the gate gave that time back.
An earlier [throttle](bugs/the-overload-drill-still-fails.md) had the edge guess from refusals, and was dropped.

## Options

| How a grant travels | Verdict |
| --- | --- |
| A frame of its own, or a heartbeat's number, as in the prototype | It changes `rpc`, which nodes share, and a heartbeat is sent only when no answer is. It would also have to name its token. |
| A field in every reply | The pipeline's caller does not know which version a connection has agreed. All eight flags are taken. |
| Three bytes before an answer, marked by two flags that no reply has together | **Chosen.** It costs nothing at rest, needs no state of the connection, and belongs to the token of its request. |

A server sends it only on `keyferry-pipeline/2`, and an older server sends none. So neither end probes.

- **Only searches under the granted token count.** An owner's search keeps the phone's token, and one precedes each update. Otherwise a backlog of updates would fill the window of the edge's other phones.
- **The window is in package `pipeline`,** for each server. A lookup server's two logs share it, and so do the edge's connections. The relay only asks which holders are full, and reorders them. It does not mark
  them as tried, since a lookup would then go to a dead holder, or to a server that passes it back to the full one.
- **A search is held for up to 500 ms.** A shorter hold would shed a steady edge's lookups in every stall of the server. The newest goes first once the oldest has waited 50 ms.
- **There is no frame that cancels.** A held search whose caller has gone is never sent. One that was sent is within a queue of about 8 ms, so a cancellation would cost about what it saves. A lost hedge frees its place early.
- We first had the edge add its round trip to a grant of 15 ms of service. That went once the server steered the window by the age of its queue, which allows for any distance.

## What it gains

These are single strikes of `drill overload --seed 60311 --phases before`, on four cores of a busy machine. The rows differ in their scheduler and gauge too, so only the refusals can be put down to windows. We did not run the workers without them.

| `lookups` | The surge's misses | Lookups that servers refused | Bystanders missed |
| --- | ---: | ---: | ---: |
| The gate, with no windows | 29,995 | 41,761 | 3,322 |
| The workers, with windows | 5,299, of which the edge shed 4,921 | 446 | 4 |

The first versions of the workers, with the last gauge:

| Strike | Gauged | Bystanders missed | Refused by a server; shed by their edge | Their p99, ms | Of the surge, answered a second |
| --- | ---: | ---: | --- | ---: | ---: |
| `capacity` | 90% | 1, on a new connection | | 227 | all |
| `same-token` | 81% | 530 | 469; 45 | 1,008 | 2,375 |
| `lookups` | 81% | 124 | 123; 1 | 582 | 2,335 |
| `slow-lookup` | 100% | 2, on new connections | | 152 | |

**All four failed.** Most bystanders were refused by a server while the surge was still answered, so the steady edge's share was too small. `release` ran once, under the gauge that squeezed too hard, and missed 13,116.

Within one edge, nothing divides the window among phones but their tokens' rates.
