# Lookups in a sealed log

## The problem

For the first minutes after a seal most lookups come from phones that have not heard of it, just when the sleepers need the old log's lookup servers. In a drill, such a lookup was three
searches: for the tombstone, for the seal once the reply had hinted at it, and for the label in the new log. A quarter also searched for the record of the final head.

## Options

We built a trial (edd30c6) in which a sealed log answers the search with the proof of its seal, and the phone then needs the record of the final head every time. Both of those proofs are the same for all labels, so their paths are cached.

The counts are from one drill of each, at 1,000 lookups a second. The times and bytes are from `BenchmarkFullSize` at that commit, for an edge server that holds tops, on a busy shared machine.

| Search | Time | Bytes | With tombstones | With the seal |
| --- | ---: | ---: | ---: | ---: |
| Old log: the tombstone | 75 µs | 4,790 | 1 | 0 |
| Old log: the seal | 8 µs | 2,555 | 1 | 1 |
| New log: the label | 13 µs | 1,759 | 1 | 1 |
| New log: the final head | 3 µs | 2,231 | 0.25 | 1 |
| **A lookup** | | | **97 µs, 9.7 kB** | **24 µs, 6.5 kB** |

At 125,000 such lookups a second, the seal would save about nine cores of proving. That is the best case, and the trial reached it by three shortcuts.

- It had no flag by which a phone says that it can read such an answer. Its updates therefore failed, and accused the log. HTTP, the pipeline and the browser's preflight would each need one that older servers let pass.
- It read the record of the final head after the label, and did not check that the label's head had it. In today's order, the search that a phone sends ahead to the new log is wasted, and the lookup takes a third round trip. We estimate
  that the gain is then five cores.
- It did not fall back to the tombstone while the record was missing, and its lookups had a p99 of 1.4 to 1.8 s around the seal.

## The choice

We kept the tombstone, although the seal is cheaper. The gain is 4 to 7% of a cluster of 128 cores, for a few minutes in a log's life, since each real phone learns of the seal from its first lookup. It would cost
an extension of every transport and a new path through the client's checks. If the old log's lookup servers turn out to limit the wave, this is the largest saving that we know of there.

They did, and [we built it](crossing-a-seal.md).
