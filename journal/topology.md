# Topology: whole copies, or cells of small machines

## The problem

The old log is about 140 GB at full size, and the machines have 16 GiB of memory and 24 GB of free
disk. Either a machine is big enough for a whole copy, or a lookup crosses the network. A label's
versions land in the prefix tree wherever the VRF puts them, so no placement keeps a lookup local.

## Options that we did not build

| Option | Why not |
| --- | --- |
| One tree for each shard, with a head over their roots | Not the draft's proofs. |
| Any replica asks any other for a partition | With a thousand machines, no two requests share a message. |
| The whole tree everywhere, and only records partitioned | The tree with its history is about half of the bytes. |

## Both ways

A cell of one is a whole copy, so both designs are the same code, and nothing had to be removed.
We ran the same six two-core machines three ways at 2b72cdc, with 200,000 accounts, 1.4 million
heads and Zipf traffic. Cores are those in use on the servers' whole machines, sequencers included.

| Lookups a second | 6 whole copies | 3 cells of 2 | 1 cell of 6 |
| ---: | --- | --- | --- |
| 3,000 | p99 6.5 ms, 4.3 cores | 17.7 ms, 5.3 | 20.2 ms, 6.5 |
| 6,000 | 7.8 ms, 5.7 | 23.3 ms, 6.5 | 25.3 ms, 7.8 |
| 10,000 | 10.2 ms, 7.2 | 36.9 ms, 7.9 | 59.4 ms, 9.0 |
| 20,000 offered | 18,166 answered | 17,427 | 18,059 |

From 14,000 up the generator was also late, so the last row says only that none collapsed.

**Whole copies win wherever they fit**: a third of the wait, and fewer cores. The cost of a cell is
mostly fixed, about 0.2 of a core for each machine in a cell of two and 0.35 in a cell of six,
because calls to a mate are shared. At the margin all three took 0.35 to 0.4 ms for a lookup.
The manual's advice follows: use the smallest cell that holds the data in memory.

## Making cells bearable

On these machines a packet costs about 80 µs of processor time, and reading a path about 10.

| Step | What we saw |
| --- | --- |
| One call for each lookup and mate | A cold start at 20,000 a second on 12 machines answered 1,000 a second. |
| One call at a time to each mate, shared, and a cache of the answers (a162adf) | The same start answered 2,000, and 4,200 with the compact encoding. Warm, it held 15,000 at a p99 of 20 ms. |
| The searches of one call in parallel (b8219dd) | With 2,200 page faults a second, a call's searches had waited for the disk in turn. We did not measure this step alone. |
| A rest between busy calls, and no detour round a mate that is only slow (282ef59) | Meant to cut packets by 60%. At full size it did not rescue 200,000 a second, and we have no clean before and after. |

## Wrong guesses

- We thought that fewer calls would cure the collapse. It was made of retries: clients hedged to
  replicas that then forwarded, and replicas timed out and asked other cells. Budgets for both did
  more than batching, as the last row of the first table shows.
- We sized the full run from a small cluster's marginal cost. See [full size](full-size.md).
