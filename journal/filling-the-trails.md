# Filling the trails

## The problem

[On a hundred machines of one core](a-hundred-small-machines.md), a lookup cost its lookup cell 1.4 ms. After four minutes 45% of the proofs still fetched some trail, 3.5 on average, each from another keeper and in packets of its own.
The cache was a quarter full, and had evicted nothing. Under a Zipf law of 0.9, the long tail takes hours to be asked for once.

A label has 4.1 trails on average. So all those of the 90,000 labels for which one of 448 replicas is the first holder take about 300 MB, which fits.

## The options

| Option | Verdict |
| --- | --- |
| A longer warm-up | It would take hours, and a real cluster would pay it after each cold start. |
| Warm from the generators' ranking | No real server knows that. |
| Hold each miss for others to share its packet | A replica asks each of 63 keepers a dozen times a second, so a wait that lookups could bear would share little. |
| **Fetch the trails of every own label, until the cache is first full** | Kept. One call brings dozens, and a trail costs about 30 µs at both ends together. |

## How it works

A replica of a lookup cell reads the records of the labels for which edges prefer it, and fetches their ladders' trails in rounds of 2,048, in the background lane. While lookups come, it rests three times as long as each round took.
Until the first eviction, all of its own labels count as being in demand. So a write's new rungs are fetched ahead, as is a trail that the feed could not patch. That is what warms the new log in a move.

It fills afresh after each build of the top, since no trail was patched with the entries that a build passes over. A young log has such a build each time that it has grown fourfold.
Every half hour it fetches the trails that have gone out of date unread. Voters do not fill, since their time is for votes.

No answer depends on any of this. A filled trail has no mark, and [is hashed up to the top](trails-that-check-themselves.md#the-argument) before its first use, like any other.

## What it gains

| | Before | After |
| --- | --- | --- |
| First lookups that need a keeper, in the simulation: after writes, after a restart, and in each log after a move | 181 of 190, 210 of 210, 289 and 400 of 400 | None |
| The fill of 102,000 trails, by each of eight replicas that shared five cores | | 2.8 to 3.6 s |

Our first version fetched a new label's first rung at once, before the top had its entry, and so kept nothing for 181 of 190 labels.

Fresh seeds 104000000 to 104000119 of the three kinds of seeds for lookup cells passed. The first two compare each cached path with a gathered one.

## Open

**Since then** the first two have been mended: see [A lost replica's lookups](a-lost-replicas-lookups.md) and [the bug](bugs/filling-stopped-or-looped.md).

- A cache that has once been full never fills again until a restart. If the own labels do not fit, those that are filled are simply the first in order of hash.
- A failed holder's labels go to the other holders, which have not filled for them.
- Absent labels still miss, which is 2% of the lookups and nine tenths of a sync.
- Patching grows with the trails held. With 370,000 under a top of 18 levels, each new leaf patches 1.4 of them (calculated).
