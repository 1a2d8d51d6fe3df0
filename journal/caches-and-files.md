# Which caches and append-only files could be merged

By 0.3.0 the servers had many small caches, each written by hand, and five files that are only appended to. The aim was one of each,
from a library where possible. Less merged than we expected.

## Caches

We compared with `hashicorp/golang-lru/v2` 2.0.7, on a busy shared machine. The second and third rows are from a throwaway benchmark of
the data structures alone, which is not in the repository. We tried no other library.

| Cache | Ours | The library | Chosen |
| --- | --- | --- | --- |
| Verified tokens: the whole check of a known one, on one core | 100 to 138 ns | 107 to 113 ns | The library |
| The log tree's heads: one hit, on one core and on four | 3 ns and 0.7 ns | 55 ns and 96 ns | Ours, since a proof reads dozens and every core shares them |
| The fleet's tombstones: 3 million labels | 72 MiB, and 0.4 ms for a collection | 301 MiB, and 690 ms | Ours, since the load generator's pauses would pass for the servers' |

The library's entries are linked by pointers and sit behind one lock. That is harmless once a request, and not once a hash.

Four others were not measured, because they are not maps that forget their oldest entry.

- Precomputed VRF steps are refused when there is no room, and never evicted, since a mover has been promised them.
- The tops of past entries have a row for each level, so that the frontier cannot evict itself. [The wave](wave.md) has the figures.
- Peers' paths are kept in a ring of bytes, bounded by memory and not by count, and can answer the first part of a search.
- Reserved labels that exist are never dropped, so that asking for absent ones cannot push them out.

## Append-only files

Stored data must open unchanged, and each file's format holds its own answer to the question of whether a bad record is a torn tail or damage.

| File | A bad record is damage if |
| --- | --- |
| The Raft log | another frame follows it, since each is synced before the next |
| A replica's journal | a salted mark follows it, since many records share a sync |
| The log tree | it is within the size that the store's manifest records |
| The registrar's statements | never: it is skipped, and fetched again from the logs |
| A phone's state | it is within the length in the file's header |

One type for all five would be five strategies behind an interface, or a migration of every node's data and every phone's. We built neither.
They do share the checksum's table now, except for the phone's, and the operator's files are replaced by the same function as the nodes' small ones.

## Once lookup servers had taken the wave

We looked again for 0.4.0, and the five files still differ in just that question. Three of the caches no longer had a job.

- Peers' paths, and reserved labels' paths, are no longer cached (83bd0b0). A cell of four with no lookup servers then took 1.15 and 1.17 cores for 3,000 lookups a second, against 1.09 and 1.13, side by side on a busy machine.
- A sealed replica no longer swaps its labels for its histories in the page cache (16e8815). Lookup servers ask it only for labels' versions, so the swap evicted the one part still in use.
