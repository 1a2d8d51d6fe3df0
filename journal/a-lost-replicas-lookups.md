# A lost replica's lookups

## The problem

Every lookup cell was cut alike, so with two cells a lost replica's lookups all went to one other. That one had filled trails only for the labels that edges sent it first.

## How we measured

Two lookup cells of five ran as real processes, with 40,000 labels, four edges, 2,500 lookups a second by a Zipf law, and 1.5% as many updates. One replica was killed, and we counted for ten seconds before and after.
The machine was crowded, so the designs ran in pairs at the same time. Trust the counts, and compare processor times only within a row. We did not measure missed lookups at fixed shares.

| Design | Busiest replica's proofs | Its missed trails | Its processor time, ms | All the replicas' time |
| --- | --- | --- | --- | --- |
| Before | 2,824, then 5,241 | 3,225 | 500, then 984 | +9% |
| Second holders fill, two runs | 2,650, then 4,949; 2,777, then 5,338 | 198; 244 | 613, then 915; 565, then 903 | +5%; +2% |
| And stand-ins that borrow, two runs | 2,847, then 3,111; 2,768, then 3,060 | about 550 in each | 631, then 996; 560, then 874 | +27%; +23% |
| **Second holders fill, staggered cuts, and relief** | 3,056, then 3,664 | 135 | 519, then 576 | +3% |
| The same, with the replica paused | 2,816, then 3,086 | 160 | 523, then 598 | −3% |

The first run with relief had an earlier plan, which evened out the loads and not the gains. The last ran alone, on the final code.

A cluster of 0.7.0 with two lookup cells of four then rolled to this release, node by node, under 500 lookups a second through edges of this release. It kept its cuts and its format. Each cell was then widened to five, which staggered it. No lookup failed, and under 0.05% of the updates, if any.

## The options

**Second holders fill trails.** Kept. It doubles the trails that are held, here from 40 MB to 72 or more over all ten, and so the patching. The second holder now follows the label's run, so a replica need not read all its records to find those labels.
With over two cells, an edge of 0.7.0 chooses other second holders, which are as cold as they were. Our first version cost first holders 16 misses in 400 after a move, which lengthens every ladder. So second choices' trails are now evicted first.

**Stand-ins that borrow** (70e2314f). Lost. It needs no change of cut, and it evened out the proofs perfectly, so the test that counts an edge's calls passed. We had guessed that a loan costs its lender a quarter of a lookup.
It costs about as much, since a warm lookup is mostly a packet and a wake-up too. And each stand-in was cold.

**Staggered cuts alone.** A replica holds one range, so it meets at most two of each other cell. By calculation its loss then adds 1/k of its load to some replica, with k cells, where even cuts add 1/(k−1). That is a poor return.

**Staggered cuts, and relief.** Kept. Staggered ranges form a chain, and the second holders are warm, so an edge can pass load along it. Passing it to the chain's ends would even it out wholly, but would move up to half of all lookups.
That is dangerous where second holders lack the memory to be warm. Two steps share the load among six replicas, and move twice the lost one's lookups.

**Shares that are not ranges** would spread it over all. The store, its copies and its repairs all assume one range, so we did not try.

## What it costs

- With k staggered cells of n, the ends of the chain leave k−1 replicas' time unused. The others carry and store 11% more with two cells of five, and 2% more with two of 32, before rounding to whole partitions. Rounding can give a few a whole partition more.
- That would eat the gain with four cells or more, and with very narrow ones. Those stay even.
- A replica at an end has only one neighbour, which must take all of its labels.
- Release 0.7.0 takes any other cut for damage. So a staggered cell needs a fourth format of `cluster.json`, and `init` keeps the cut of every cell whose width has not changed. A cluster therefore rolls with no data moved, and gains only the warm second holders until its cells are widened.
- An edge probes a replica whose call a hedge has overtaken, at most once a second. Without that a silent replica counted as absent only after 1.2 s.

## Open

Relief follows absences, and not load. A replica that is merely slow, or a range that is merely busy, still has only its second holders.
