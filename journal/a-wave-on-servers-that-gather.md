# A wave on servers that gather

## The problem

[At full size](the-story-on-127-cores.md) a closing took about 8 ms of turns, over half of it in peers' gathering, and about 70 pages from the disks. The rate rose from nothing to 1,300 a second, and 16,700 are needed.
On three servers that mirror all history it takes 3 ms.

## The model

Eleven lookup servers ran on four crowded cores, with 160,000 accounts and their files on tmpfs. All 47.3 million heads would have taken 28 GB, so there were 4.7 million, ten seconds apart.
A private build made the servers gather and always ask the disk. It shrank the file of tops, and lowered the level from which tops are cached, in proportion. It also counted calls.

The same 16,000 sleepers returned to freshly started servers, 1,024 at a time. That gave the run's shape: no closing for the first seconds, and then about 9 ms of the servers for each.
**The times say little.** A server had 30 sleepers a second, so calls were hardly shared, and over half of its time was sockets, waking and idling. The counts are good. Disk times come from `BenchmarkEarlier`, whose partitions have their full size.

| One sleeper | Old log | New log |
| --- | ---: | ---: |
| Proofs that read history | 1.25 | 2.6 |
| Keys; paths | 7.6; 156 | 5.0; 21 |
| Paths at entries that no table has | 2.3 | all |
| Paths gathered, kB | 25 | 2.6 |
| Tops joined, besides the file's runs | 0.74 | 0.03 |

## The cost was the tops, and not the paths

We had expected the 177 paths to be the cost. But 0.74 tops are 190 blocks, since joining one reads a block in each of 256 partitions. **That took 45 ms from a cold disk, and 0.3 ms from the cache.** Nothing asked for those
382 pages, so each was a fault, in a turn of the peers' class. Our benchmark had timed a top only when warm. One cold top for every ten sleepers would account for the peers' time at full size, and for half of the pages.
That is an inference: the run kept no count of tops.

Three things multiplied it.

- Each proof that missed a top joined it for itself. The 850 tops at distinguished entries, counting each server's, were joined 3,800 and 7,300 times in two runs. The full size has sixteen times as many sleepers in flight.
- The cache had room for a move only while that was under 4,096 entries old. The run's was older, as most real ones will be, so the new log's tops had only 64 places for each level.
- Each server asked its own neighbour first, so both keepers read all of a partition's history.

## The changes

| Change | What it gains by itself |
| --- | --- |
| A job asks the disk for all its blocks, and then reads them | A cold top takes 3.4 ms in place of 45. Six cold keys of a closing take 0.55 ms in place of 1.07. But a cached top takes 0.9 ms in place of 0.3, where history outgrows the cache. |
| Proofs list the tops that they lack for one shared round | 0.37 whole tops a sleeper in place of 0.55. A round also goes on when its phones give up, so a slow start loses nothing. |
| Tops are cached by demand (2Q), in the same memory | A move of an hour and a half stays cached at any age. Shown by a test of the cache, and not timed. |
| A top is admitted at once if its whole level fits | By calculation 47,000 fewer joins in a full wave. |
| Requests for roots share jobs | A top takes about 11 turns in place of about 200. Not timed. |
| All servers ask the same keeper first | By calculation each caches half as much history. |
| Edges send a stretch of old heads to one server | By calculation each reads 0.1 GB of the log tree in place of 1.2. |
| Keepers leave out what the edge holds in landmarks | 17 kB gathered in place of 25, together with the next row. |
| Edges fetch landmarks eight times sooner | 104 kB from the servers in place of 118, in this short wave. A full one gains about half of that. |
| A server keeps the paths of the log's own records | The new log gathers for 2.0 proofs and 4 keys, in place of 2.6 and 5. The others had all gone to the same keepers. |

Together they took the drill's figure for a sleeper from 10.9 to 8.9 ms, in one pair of runs in which the phones' own time also fell by an eighth. So on tmpfs the gain in processor time is within the noise.
We expect it from the disk. That pair also took the move to be a day old, which showed nothing, since the model's move has only 88 entries.

A third run paused one server for the wave's first 20 s, with daily devices too. Every sleeper closed in the same 75 s, with one call repeated, and four reads went to a voter.

## The floor

From the benchmark, with everything cached, a sleeper's earlier paths take about 0.3 ms in the old log's tables, 0.1 in its tiles and 0.4 in the new log. Tops add 0.1 ms, two tokens 0.2, and the present trees and the sending about 0.3.
That is 1.4 ms with today's files, or 23 cores for the wave, and the run had 20 to spare. **So the target of two minutes is probably still out of reach on 127 cores.**

With nothing cached, a sleeper would read about 110 pages: 70 for its keys in tables, 13 in tiles, and 30 for the tops that nobody shares. But a server's part of the wave touches only about 5 GB, where it touched about 11,
and it has about 7 GB of cache for both logs. Reading each page once is 40 MB/s for two minutes. These sums are calculated.

## Why it is safe

No stored format and no check of a phone has changed.

- A round compares each top with the log's entry, as the proof did. It hands tops over only through the cache, and a proof gathers for itself any that has been evicted.
- A kept path has been hashed up to its entry's root.
- The siblings that a keeper leaves out are those that `kt.PathQuery.Known` already let a reader skip. The count takes the place of a field that 0.5.0 always sends as zero, and an empty list is the same byte.
  Only lookup servers send more, and only to each other. Those of 0.5.0 do not serve that call.

## Not done

- A top that one phone alone wants still costs 382 pages. Storing a middle level of every top would make that about 50, for 7 GB. That is a new format.
- The two proofs about a sleeper's copy gather the same two keys side by side, so their pages are hashed twice.
- A replica still waits for each page of a cold top. Its store is no `cell.Prefetcher`.
- Nothing here has run with a short page cache under load, or at full size.
