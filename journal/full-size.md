# Full size

## What we set out to do

40 million accounts, 200 million versions and 47.3 million heads, with 200,000 lookups and 3,000
updates a second, on 128 cores, through the whole move and a wave of 2 million sleepers.

**We ran the data at full size, and missed the load.** It took 364 server cores to carry 90,000
lookups a second through the move, and the wave had 200,000 sleepers. No promise was broken.
This is the first attempt, at 282ef59. [The second](full-size-again.md) carried the load.

| | |
| --- | --- |
| Servers, of 4 cores and 16 GiB | 56 for the old log, in 7 cells of 8. 30 for the new, in 10 cells of 3. 5 for sequencers and movers. |
| Cores in use | 155 by the nodes, and 223 by their machines |
| Violations, and misses | 0, and 4,986, in 152 million lookups and 5.2 million updates |
| Lookup wait, p50 and p99 | 16 and 246 ms |
| Update, sync and head age, p99 | 2.9, 1.7 and 2.03 s |
| The move | 38.5 million labels in 28 minutes |
| 200,000 sleepers | Proved in 34 s and closed in 208 s, at 345 kB each |

## Sizing it, wrongly

On twelve two-core machines a further lookup had cost 0.4 ms, network included. That already ruled
out 128 cores, so we took 56 four-core machines for the old log, in seven cells of eight, and 30 for
the new. Each old replica held 17 GB with 11 GB of page cache.

At 200,000 a second, or 3,600 for each old replica, those machines were 80% busy and missed 5 to 15%
of lookups. A quarter-size rehearsal had held 5,000 for each at 55%, with the same data on each
machine but one mate in place of seven. We had allowed a fifth of a machine for the mates, and it
was far more.

| Try | Result |
| --- | --- |
| 200,000 a second (b8219dd) | 5 to 15% missed. Movers' passes were late, and the fence slowed to 4,000 labels a second. |
| The same after a restart, with rests between calls to mates (282ef59) | 40 to 65% missed. The restart had emptied every page table, so this says nothing about the rests. |
| 90,000 a second, with no restart | 0.003% missed, for the 28 minutes that the move took. |

## Where the time went

At 90,000 a second an old machine was 65% busy with only 1,600 lookups a second.

| Part | Share |
| --- | ---: |
| Outside the replica: the kernel and the tunnel that carries these machines' packets | about 30% of the machine's use |
| Within the replica: proving lookups and syncs | 27% |
| Reading paths for mates | 18% |
| The move: VRF proofs, and applying it | 19% |
| The rest: sockets, scheduling and copying | 36% |

Page faults alone were 12% of the replica, spread over the rows that read. So there is no one
bottleneck to remove. The cost is that of a cell of eight whose data does not fit in memory, and
[the topology](topology.md) shows what whole copies would save. We had no machine that holds one.

## The move ran at 23,000 labels a second, not 40,000

The fence keeps within five seconds of the sweep, so a pass that takes five seconds holds the rate
where it is. A pass lasts as long as its slowest piece, among 86 machines of which some lost a third
of their time to their hosts. Pieces of 192 labels in place of 1,024 (2b72cdc) took the rate from
26,000 to 32,000. After we killed the new log's leader, both leaders shared one machine and it fell
to 20,000, then crept back. Nothing speeds a fence up again quickly once it has slowed.

## Two collapses

**Batches had no bound.** The final check sent 512 batches of 250 cold labels at once. Each outlasted
its limit and was done again in two more cells, and in a minute not one label was checked. Now a query
that finds no turn within 300 ms is refused (fcd2e31). With that, and batches of 100, the same check
read 130,000 labels a second. But the failed check had taken the generators' ledgers with it. The second
one could show that every label leads to the new log and has a genuine value, no older than its past.
For "its last saved value" we have only the judging of each answer during the run, and the sampled histories.

**Every phone asks for the same reserved labels.** After the seal we started 200,000 lookups a second
from phones that had not heard of it. Each first asks the old log for the proof of `sealed`. That label
has one holder in each cell, and batches bypass the cache of paths. Those holders were swamped, and 94% of
lookups were missed. Since 7fddee1 any replica answers for a reserved label.

## 686 machines

A later run with whole copies of a small directory is in [the figures of 0.2.0](figures-of-0.2.0.md#many-machines).
Its cost for a lookup stayed flat, but its p99 went from 30 to 300 ms while labels moved. We had expected
50. That move took 100 s, so over a tenth of the labels were unleased at a time, and each lookup of one waits for
a read index through up to four tiers. We did not confirm that this is the cause.

## The wave

Preparing sleepers took 4,400 a second, and 200,000 closed at about 1,500 a second, so 2 million would
have taken half an hour that we did not have. That is about 100 ms of the old log's machines for each,
three times the figure from [a log in memory](wave.md). The busiest account's sleeper downloaded 243 MB.
