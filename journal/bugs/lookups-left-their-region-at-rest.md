# Lookups left their region at rest

**Found by** a developer, a model, in [the figures of 0.7.0](../figures-of-0.7.0.md#three-regions). Up to 1% of searches went to another region, and up to 0.25% of lookups took a round trip, for a target of 0.1%.
Those two figures had different causes, and neither was in the edge's routing, where we looked first.

We logged every search of `keyferry-fleet drill regions` at rest, with its sender, its length and whether it crossed. Each run is the last 20 s, or about 10,000 searches, with 31 nodes on three cores of a busy machine.

| Code | Lease | Sent abroad by phones | By edges | Answered at home after 70 ms or more |
| --- | --- | ---: | ---: | ---: |
| 0.6.1 | 6 s | 77 | 0 | 0 |
| 8e67650b | 3 s | 151 | 0 | 48 |
| The same, beside a build | 3 s | 325 | 0 | 52 |
| The same | 6 s | 56 | 0 | 0 |
| With the fix | 3 s | 4 | 0 | 48 |
| With the fix | 6 s | 0 | 0 | 0 |

## The searches were phones' hedges

A phone hedges a lookup after as little as 10 ms. With one address at home, its second is abroad, and cannot answer for 70 ms. Of 532 such hedges, one was answered first.
So this was no regression: 0.6.1 does the same on a busy machine. On the idle one its lookups' p99 was just under 10 ms, and that of 0.7.0 was 14.

**Fix.** A hedge that would leave the region waits 100 ms, as an edge's already did. So does the next. That costs a phone up to 90 ms more when its last near address falls silent, until it has learned of that.
We considered waiting for the distant address's measured round trip, but a phone that stays at home has never timed one.

**Test.** `TestAHedgeGoesAbroadOnlyAfterALongSilence`. Without the fix, a stall of 60 ms sends hedges abroad at 10 and 40 ms.

## The round trips came from the drill's lease

The slow lookups took 71 to 74 ms, on several servers at once, and always at the same point of a second. A lease counts from the server's last head, and a phone's time is rounded up to the second.
With the head's age and a renewal from afar, too little of 3 s is left, so the server asks the voters. That is the safe thing to do, and the default lease is two minutes.

The drill ran with 6 s in 0.6.1, and its code still asked for that, unless the shape had a lease already. But the new flag `--idle-lease` always gave it one, of 3 s.

**Fix.** The drill sets the flag's default. `drill overload` had the same dead constant. Its strikes have run at 3 s since 0.7.0, so it keeps that.
No test shows this but the drill, whose figure depends on the machine. The other regional figures of 0.7.0 were taken at 3 s too, and have not been taken again.
