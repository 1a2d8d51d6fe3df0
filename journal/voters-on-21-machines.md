# Voters on 21 machines

## The problem

At full size the voters keep 28 of 60 cores busy, and must now fit on 42. The floors are about 1 core for ordering and storing, and 4.5 for the move's proofs.
**We did not come near those.** A proof takes 11% less, and a voter of two cores applies an epoch in two thirds of the time. We calculate that the voters need about 5% less processor time for all this.

## Where it goes

These are the old log's voters in a move at a quarter of the size, on machines of one core, from profiles of 60 s in all. We had none of the new log's.

| Part | Share of the process |
| --- | ---: |
| VRF proofs | 30% |
| Applying epochs, of which over half is asking for cold pages and faulting them in | 30% |
| Sweeps | 5% |
| Reading labels, to decide on a write | 3% |
| Scans for movers | 3% |
| Watching for evictions, and the scrub | 4% and 2% |
| Sockets, TLS and the runtime | Most of the rest |

A further quarter of those machines' busy time is outside both processes: the tunnel, the disk and reclaim. On one machine we counted every call, with cells of four, 3,000 labels and 400 updates a second.

| | Calls a second | Bytes for each label |
| --- | ---: | ---: |
| Questions about the fence, which have [since been cut](fewer-rounds-for-the-fence.md) | 770 | |
| Updates, and asking the old log whether their labels have left | 480 | |
| The move's scans, writes and paths | 390 | 1,800 |
| Submissions | 240 | 800 |
| The voters' feed | 100 | 2,900 |
| Raft, nearly all for reads | 950 | 1,700 |

**We looked for repeated work, and found none that may go.** Even with voters that were full, and updates that took 15 s, the logs made 1.42 and 2.01 proofs for a label, where the ladders need 1.39 and 2.
What three cells repeat is applying the write, which is 70 µs each for both logs in `BenchmarkVoters`. That is the check which a vote stands for.

## Has the move become slower since 0.7.0?

One run on 27 machines began at 11,000 labels a second, and a later build's at 7,500. A third run, on 70967de7, which has the fixed order of classes, made 9,000 to 11,000 on voters that were as busy. The slow run's hosts took 13% of its time, and the third's 7%.

We then ran `drill move --scale 0.003 --replicas 1 --cores 1 --movers 3 --move-rate 40000 --updates 150`, with all six voters on one core of a busy Intel machine, and the rest on two others. The builds took turns.

| Build | Labels a second | Voters' µs for a label | The movers' µs, which show the host's speed |
| --- | --- | --- | --- |
| 0.7.0 | 2,322, 2,875, 2,579 | 429, 346, 387 | 61, 49, 58 |
| 8e67650b, with the fixed order | 2,758, 2,418, 2,298 | 360, 409, 422 | 46, 58, 61 |
| 300fed48, with this entry's changes and the cheaper insertion of that day, once | 2,741 | 362 | 55 |

**We found no regression,** though these runs could hide one of a tenth. The pace follows the host. The fixed order weighs the classes of one process, and a voter's have few lookups to give way to.
Our first two attempts showed nothing, since the other roles, and we think a lookup server of one core, were their limit. With full voters, both builds' updates had a p99 of 4 to 7 s, so a move should be given a rate that the voters can bear.

## What each change gains

The proofs are µs in `BenchmarkProve`, as medians of five alternate runs on one Intel core. Single runs were up to 8% slower.

| | Ed25519 | P-256 | With AVX2 |
| --- | ---: | ---: | --- |
| Before | 26.1 | 45.5 | 49.3, 74.3 |
| Sums do not multiply (a3e677f3) | 25.0 | 43.5 | Unchanged |
| And the generator has a table (7ac1fae5) | **23.3** | **40.0** | **46.5, 69.1** |

[We had put the table aside](what-a-moved-label-costs.md) at 5 to 7%, for one with eight entries. But the generator is the same in every lane, so a register can hold eight different multiples, and a permutation chooses among them.
That gives 64 entries for little more than the cost of 8, and 36 additions in place of 63 and 31 doublings. The table takes 340 kB for each curve.

**The nonce stays secret as before.** Every entry is loaded, and the nonce reaches only the indexes of permutations within registers, and masks. We did not repeat [the test of timing](vector.md#timing).
P-256's addition is still wrong for equal points, which gives Z = 0 and sends the batch to the portable code. Below the last window the sum so far is odd and the term is even, and both are far below the order, so they cannot meet. A test has the nonce that meets it in the last.

| Other changes | By itself |
| --- | --- |
| Where a read tier takes the lookups, a large epoch gets all of a voter's cores | Epochs of 2,000 writes to full-size partitions took turns in one process, on two cores. Cached, the median fell from 21 to 13.5 ms, and cold from 29 to 18. |
| A piece has up to 192 labels for each replica of the next log's cells, and not 96 | With cells of seven, about 54 pieces a second in place of 96, and so 1,200 fewer calls, by count. In one pair of drills with such a cell, 1,000 labels took 47 calls for scans, writes and paths, and not 72. The builds differed in more than this, so their times say nothing. |
| A write whose proofs are ready does not ask for them again | One allocation in place of five. About 1% of a voter by the profile. |

The first reverses [an earlier decision](a-move-that-stays-fast.md#what-sets-the-pace-otherwise). With cells of seven, an old voter applies 6,000 writes in an epoch, which by the real profiles is 300 ms of one core, and an update's p99 needs each head within 500.
Its tasks give way after each partition, since lookups ask it about the fence. No check has gone, and nothing is voted on or shown before the same sync. Partitions were already applied side by side on voters of more cores.
[Against 0.7.0](timing-the-gains-of-0.8.0.md#the-voters), two cores took a fifth off a cold epoch, and larger pieces saved no packets that a whole drill could show.

It showed less elsewhere. `BenchmarkColdEpochs -partitions 8 -versions 781000` took 34.2 and 33.7 ms, in one pair, and we suppose that the shared disk was its limit.
In two pairs of drills with one cell, 5,500 labels a second and a small, cached log, heads took only 0.1 s anyway:

| p99, ms | One core applies | Both |
| --- | --- | --- |
| The age of heads | 1,098, 1,098 | 1,081, 1,081 |
| Updates | 1,884, 1,917 | 1,868, 1,901 |
| Lookups | 37, 47 | 43, 39 |

## What lost

| Option | Why not |
| --- | --- |
| Shifts in place of the remaining multiplications by constants, in both fields | Tried: 23.6 and 40.0 µs against 23.4 and 39.8. The code is bound by the processor's ports, and not by those waits. |
| Reduce two of P-256's products together | 3% of such a proof by count, for a new operation in each arithmetic. |
| One cell hashes an epoch, and the others take its hashes | A vote would then vouch for nothing. |
| The new log's lookup servers make its proofs, since they are half idle in a move | 4 cores off the voters by calculation, and none saved. A server that faces phones would choose the keys that voters store, and a voter's check of a proof costs as much as making it. |
| Ask the old log about a round of updates at once | A round has 6 to 12 labels, which lie on 4 to 6 of 7 holders, so only 30% of those calls go. |
| Each lookup server sends its updates to one cell | We had guessed that it spread them. It already does this. |
| Hold updates for 40 ms, so that they share packets | About 0.2 core each on voters and lookup servers by calculation, for 25 ms of a p99 that has little to spare. |
| Slow the scrub in a move | It already falls to 0.7% of a core on a busy voter. |

## What stands in the way

A voter reads about 6 kB from its disk for each of the old log's leaves, since the heaps leave its cache less room than the leaves need. That grows as the move goes on, and the pace at a quarter of the size fell by a third.
By our estimate 30% of what passes through that cache is never read again: fronts behind the fence, and the journal. Evicting those may help. We could not limit the cache on the test machine, so we did not try it.
