# A lookup server that fits its machine

## The problem

The whole story had to run on 128 server cores, and [the paged store](lookup-servers-lack-nothing.md) had never been built at
full size. A test machine of 8 cores has 33.0 GB of memory available, and volumes with 25.65 and 8.3 GB free. By extrapolation
eleven lookup servers needed 33.9 GB of disk each and 23 GB of tmpfs, which left 3.5 GB to cache the 10 GB that searches read.

## Measuring one machine

A real build loads from a whole cell of replicas, which is 146 GB. So `BenchmarkMachine` makes up a donor instead. It has the
fleet's accounts, versions, times and values, with random bytes for VRF proofs, and feeds the real loader and backfill. It then runs
both logs' stores in real time, through a move of 33,000 labels a second with 3,000 updates and one server's part of 200,000 lookups.

It has no network and no scheduler, so its sweeps never give way to lookups. All runs were single ones, on five cores of a virtual
AMD EPYC with a load average of 45 to 140. **Trust the bytes, and the times only as ratios.** Late searches are skipped, and at the
worst moments that was half of them.

| One of eleven servers, GB | Old log, built | Old log, moved | New log, moved |
| --- | ---: | ---: | ---: |
| Pages of its share | 3.1 | 4.1 | 0.7 |
| History and tables | 6.1 | 6.7 | 0.5 |
| Fronts | 4.0 | 4.2 | 3.1 |
| Earlier versions | 6.5 | 7.9 | 0.05 |
| Log tree and journal | 2.3 | 2.5 | 0.2 |
| **Disk** | **22.0** | **25.3** | **4.5** |
| **Mirror, on tmpfs** | **12.3** | **16.2** | **2.9** |

Loading took 1,300 s of processor time, with making the data up, and about 1.1 GB of heap.

## The move did not keep up

We had gone looking for bytes, but the first run fell 15 s behind in three minutes, and one epoch took 6.9 s. That run made twice
the searches that it should have, so it overstates the lag. The heap was full with 1.2 million fresh leaves, and at that figure
sweeps must rewrite the whole tree every minute.

| Change | What it gains by itself |
| --- | --- |
| A changed node keeps only its values since the hot file, and not its whole series | A fresh leaf takes 620 bytes of heap with its fronts, where it took 990 to 1,200. Sweeps write less in proportion. A read may visit both places. |
| A large shard without history has pages of twice the leaves | The mirror is 7 to 9% smaller, a fresh leaf takes 510 bytes against 580, and sweeps cost 10% less. A search costs 7% more, and applying 3%. |
| A sweep splits pages a third later than a build would | A tree that was just loaded takes a move with no split. By calculation a fifth of its shards split before, and one with history takes seconds to hash. |
| Each sweeper works by itself | They had gone in rounds, so one split held up all four, and then `Apply`. We take that for the cause of the long epoch, and did not isolate it. |
| A step reads the clock once in 16 KiB, and not for each node | That system call was 9% of a sweep. |
| Rests between writes shorten as the heap fills | Not measured by itself. The move needs about 130 MB/s, so the fixed pace could never suffice. |
| Shards of fronts split at 16 MiB, and not 64 | Not measured by itself. A move writes tombstones in order of hash, so a sweep rewrites a quarter as many fronts. |

No format changed. With all of them the whole move ended on time, with 2.3 million fresh leaves, and the longest epoch that we
saw took 1.2 s. It was up to 8 s behind while the machine was at its busiest. Applying and sweeping still take about two cores
of that machine, in equal parts, or 25 µs a leaf. The hashes in that are 3 µs, and no other part is over a sixth.

## The disk

The old log alone would have filled the first volume, while half of the second stayed empty.

| Option | Saves, GB | Outcome |
| --- | ---: | --- |
| **Link the log tree to the second volume** | 2.3 | Chosen. It costs no speed, and leaves 1.8 and 1.5 GB free. |
| Drop earlier versions' VRF proofs | 1.8 | Not built. An owner who has missed 1,000 versions would cost about 100 ms more. |
| Drop the tile of each shard's root | 1.4 | Not built. Joining a top would hash 127 nodes for each partition. |
| Larger pages in shards with history | 0.9 | Not built. A sleeper's key hashes its whole page. |
| Blocks of history twice as long | 0.5 | Not built. Every read of a tile would double. |

The savings of the last four are calculated. Ten servers would need 33 GB of the 34, so `deploy/fleet/128.toml` has eleven.

## The memory

The move ran in a control group of 31.5 GB, which leaves 1.5 for the rest of a server. It asked for a label at only one of its two holders,
so that each must cache only half of its fronts. We did not run the full size without that.

| | Read from disk, MB/s |
| --- | ---: |
| Until three quarters had moved | up to 10 |
| At the end of the move | 55 to 80 |
| With 6,500 sleepers' keys a second, of the 9,100 that the wave needs | 70 to 170 |

After the move the stores opened in 5.6 and 3.8 s, with a journal to replay. They opened again in 2.7 and 1.1 s, with
the disk's files evicted and the mirror still on tmpfs. **But a cold server is slow for about a minute.** Its searches took 350 to 450 µs by the clock,
against 145, since the cache fills a page at a time.

A tmpfs with `huge=within_size` took 5% off applying and 8% off sweeps, and nothing off searches. We left it out.

## 500 million leaves in 16 GiB

`BenchmarkLarge` has 4 million labels among 500 million leaves, in 39 GB of pages and fronts. The target is half of the rate from memory. **We miss it.**

| Searches a second, in the store alone | From memory | With short memory |
| --- | ---: | ---: |
| The whole size, four Go processors | 106,000 | 14,000 after 90 s, and still rising |
| A thirty-second of it in 512 MiB, four processors on four cores | 95,000 | 12,000 |
| The same with twelve processors | | 23,000 to 28,000 |

A search then takes 130 µs of processor time, two thirds of it in the kernel, and waits 200 µs more in faults, during which Go's processor does nothing.
With 100 µs for the rest of a lookup, that would be 31% of the rate, or 57% if no processor waited. So the next step is to wait in a system call,
such as `MADV_POPULATE_READ`, and to admit more lookups than there are cores. We built neither.

## Wrong guesses

- We expected the page cache to be what failed. It was the sweeps.
- The extrapolation was too high by 2.6 GB for the new log, 1.5 for the old and 4 for the mirror.
- [An earlier entry](leaves-in-pages.md) says that replicas lack `MADV_RANDOM`. They have it. The file of tops did not, and now has.

## Not done

- A search in a young log, and a sleeper, cost what they did.
- `migrate start --dry-run` counts 190 bytes for every version on a lookup server, and adds both logs as if they shared a disk. By our reading it would call these machines too small.
