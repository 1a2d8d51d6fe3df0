# Long requests keep their place

## The problem

On [an eighth of the grown log](an-eighth-with-trails.md), replicas that were a tenth short of time finished 0 or 1 calls of `Monitor` a second, of 159. Syncs had a p99 of 23 s.
We first guessed that monitoring was refused most of its rounds, or that its gathers from peers timed out. The run's samples showed something else.

- Monitoring got its share, 0.8 to 1.6 s of turns in samples of about 8 s on warm replicas. Peers' calls for paths were hardly ever refused.
- Five of six dumps had 130 to 160 parts of batches that had **begun** and were waiting for their next slice, where the scheduler means to have a few. They were syncs, judging by their stacks and by the classes' waits.
- Requests held 65 to 78 MB, which is about what so many parts take. Syncs share a pool with monitoring, which is refused from 64 MB on. That fits the 19,860 calls that failed for "this token's" memory.

## The cause

An account that has used 4 ms more than its 0.4% of a core is heavy, and gets a queue of its own. The queue was chosen again for each slice of half a millisecond.
So every request that took over 4 ms left its queue part-way: a phone's by its token, and a peer's part by the account that it is given. All such queues together weigh a tenth, and the common or the edge's queue nearly 1.

The rule that begun work goes first holds only within a queue. With the begun work gone, the queue let new requests in, gave each 4 ms, and sent it away too. A phone's next round was heavy from its start.
In a young log most requests take under 4 ms. The scheduler's tests missed it for another reason too: **it needs a calm time first,** from which the common queue gets its weight. Our first test had none, and passed.

## The options

These are from the scheduler on a simulated core, after 3 s of calm. The first column has batches of 20 ms at one and a half times the capacity.
The second has devices that need four rounds of 10 ms at that load, return when they are told to, and give up after two minutes.

| Option | Batches that end within 2 s, of 500 that fit | Calls that finish in the second minute, of 1,500 that fit |
| --- | ---: | ---: |
| Before | 54 to 72 | 1,102 |
| Peers' parts never get a queue of their own | All, but it does nothing for phones' batches | Not run |
| A request stays in the queue where it began | 507 to 574 | **640** |
| That, and a token is heavy only after 36 ms | Over 450 | 1,234 |

Counts pass 500 because the queue drains after the load ends. The second column's model has no time limit on a round, which flatters the first row.
Staying alone makes whole calls worse, since a later round then waits apart from start to end. So we kept both rules, for syncs and monitoring only, with 120 ms in place of 36, since a call in the grown log takes tens of milliseconds.

**The price:** a token that floods these two classes gets 120 ms in the common queue before it is set apart, and the request that it has begun ends there. Short batches now wait behind long ones that came earlier.
Lookups and updates choose their queues as before, and the classes' weights are unchanged.
On real processes, one run each of `bench overload wave`, `syncs` and `monitoring` then cost the bystanders no lookup, at a p99 of 8 to 11 ms.

## A review

**We kept the change, and mended two ways in which one token with a high rate held up everyone's batches.**

- A request's queue was settled when it first joined one. So a token's burst, which joins before any of it is charged, stayed among the phones whole. The queue is now settled once the request has begun.
- A request kept its place however long it took. Now it does for 240 ms of work. A token of the default rate never gets that far: past its share, at about 110 ms, its turns count as background work.

On the simulated core, phones sent 250 batches of 1 ms in 5 s beside each load. These are the refused ones, and the longest wait of the others.

| Beside | Class | Before 1f5da90c | With it | Mended |
| --- | --- | ---: | ---: | ---: |
| One token's burst of fifty batches of 100 ms | Monitoring | 0, 6 ms | 0, 1,346 ms | 0, 182 ms |
| One token's batch of 800 ms each second | Syncs | 0, 11 ms | 21, 401 ms | 0, 242 ms |
| Fresh tokens' batches of 100 ms, at half the capacity | Syncs | 0, 7 ms | 0, 101 ms | The same |
| Those at one and a half times the capacity | Syncs | 0, 10 ms | **133**, 386 ms | The same |
| The same | Monitoring | 0, 10 ms | **85**, 1,436 ms | The same |
| Fresh tokens' batches of 20 ms, at one and a half times | Syncs | 27, 1,232 ms | 24, 309 ms | The same |
| One default token's flood, where lookups take 70% | Syncs | 0, 7 ms | 9, 401 ms | The same |

**So in a flood of long batches under fresh tokens, short ones are now refused about as often as long ones, or more.** The server cannot tell such a flood from the phones of a grown log, so we left that.
Lookups that took 70% of the core lost nothing in any of four loads, and took 1 ms.

On real processes, `bench overload wave`, `syncs` and `monitoring` cost the bystanders no lookup with 6a3b3bcd, with the change, or with the mended one.
The wave's phones got 213 and 216 answers a second with the first, 208 with the second, and 92, 229 and 223 with the third. The 92 came at a load average of 95, when the phones got only 62 with no lookups beside them.
Those logs are young, so this shows no harm, and cannot show the gain.

## What is left

**The fix has not run on the grown log.** The model shows the defect that the dumps show, but it never fell to no calls at all, so there may be more.

1. A server cannot tell a call's later round from another's first. It divides its time among all waiting devices, of which the run had 36,000, and a refused round waits 2 to 15 s. That is the missing fifth in the last row. A cure needs the request to say that its call has begun.
2. The sure share is too small for this log. It made about 100 proofs a second on each replica, or 1,500 in all. A run at half the lookups needed 7,700 a second to reach 154 calls.
3. Syncs can still take all the memory that monitoring may use, though no backlog of begun ones should now build up.
4. A peer's part goes on after its caller has stopped waiting.

[A later entry](monitoring-passes-a-gate.md) found the rest of the cause, and [timed this change](monitoring-passes-a-gate.md#long-requests-still-keep-their-place) on real processes.
