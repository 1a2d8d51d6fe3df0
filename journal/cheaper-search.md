# A cheaper and shorter search

## The problem

On 244 cores, searches were 29 of the 120 busy cores, applying epochs 9, and the tunnels that carried the answers 14. To fit
in 128, a search had to cost a third less, and send less.

The package's benchmark timed one key's paths, and so could not show what a whole search costs. `BenchmarkFullSize` now builds a
sixteenth of the shards of each full-size log late in a move, and runs the real prover on 200,000 cold labels, with the tops that a busy edge
server would hold. It gives about half the bytes of the full-size run. We put that down to popular accounts, which in a drill gain
hundreds of versions and so have far longer ladders.

## Where the time went

Shares of a search in the benchmark, both logs together, at ede13df:

| Part | Share | What we did |
| --- | ---: | --- |
| SHA-256 of buckets | 31% | Two hashes side by side, and a table of the second block's 256 possible schedules: 61 ns a node, from 93 |
| Walking buckets | 20% | One plan for all entries, which hashes a node once for each change, and splits by counting |
| Waiting for memory | 13%, and more in `find` | All of a ladder's keys are touched together, in three passes |
| Siblings that the asker's top has, and comparing hashes | 10% | A query says how many it has no use for |

Reading a top took a path, with its bucket's hashing, for every two nodes. It is now a copy of one level.

## Results

ede13df and 0ded2d8 ran alternately, three times each, on an idle machine (AMD EPYC, AVX2). Each figure is the median, with the range.

| | Before | After |
| --- | ---: | ---: |
| Old log, a search for an edge server, µs | 53 (51–55) | 45 (44–58) |
| The same for a phone, µs | 65 (63–67) | 60 (57–62) |
| New log, for an edge server, µs | 23 (22–29) | 13 (12–14) |
| The same for a phone, µs | 29 (25–29) | 16 (15–17) |
| Old log, all of a frontier's tops, ms | 1,950 at 16 levels | 540 at 18, which is four times the nodes |
| Old log, applying a leaf, µs | 12.4 (11.8–16.6) | 11.1 (10.7–14.0) |
| New log, applying a leaf, µs | 14.7 (13.6–19.1) | 8.7 (8.2–9.6) |
| New log, bytes of memory a leaf | 104 | 160 |
| Old log, bytes of a search | 5,613 | 4,788 |
| New log, bytes of a search | 2,015 | 1,758 |

**The new log's search is 43% cheaper, but the old log's only 15%, and one of its three runs was no better.** Its leaves are applied no faster beyond the noise.
Most of the new log's gain is from buckets of 4 leaves in place of 16, which a server uses while it is under three quarters full. The old log's servers
have no memory for that.

## Wrong guesses

- We expected touching six keys together to hide nearly all the waiting. It is still a fifth of an old-log search. A key reads about fifty lines
  of memory, most of them its siblings' older values, and one core cannot have many more under way than one key already gave it.
- We expected two hashes side by side to halve their time. They take two thirds.
- We took the arrays to be in huge pages, since we ask for them. In the benchmark only a quarter were, because the heap reuses pages that were first touched
  as small ones. Collapsing them on each allocation raised that to two thirds, and took a search from 45 to 40 µs on a busy machine. We did not keep it. A collapse
  copies memory under a lock of the whole process, and on a full machine it may have to compact first.

We did not build sixteen lanes of AVX-512 for the hashes. By counting instructions they would be a quarter quicker than two lanes of the SHA
instructions, and a bucket's upper levels could not fill them.

## Sending less

| Deepest top | Old log, bytes | New log, bytes | Largest fetch |
| ---: | ---: | ---: | ---: |
| 16 levels | 5,613 | 2,015 | 6 MB |
| **18** | 4,790 | 1,760 | 12 MB |
| 20 | 4,336 | 1,578 | 36 MB |

Every edge server fetches a top at about the same moment, through the same links as the lookups, so we stopped at 18. Only 18 was committed: the other rows
differ in one constant.

What is left is about a hundred hashes in an old-log search that no other answer shares. They are the lower paths of the ladder's keys, and of each absent key in every
entry where they changed. No encoding removes them. Proving only that a tombstone exists, and not that it is the greatest version, would. But that changes
what a phone checks, and an owner stops at its tombstone, so we left it.

## Applying leaves once

A server could be sent each changed node's hash and skip the hashing. That is ten times the bytes of the leaves, from the sequencers' scarcest resource, and the
server would no longer check the root from its own leaves. We did not build it.
