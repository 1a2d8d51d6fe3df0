# A model that runs short of memory

## The problem

At full size, on 200 cores, 0.6.1 was nearly clean until 84% of the labels had moved. Each lookup server then had 19 GB of mirror and 7 of heap in 32, and they refused a quarter of all lookups.
Before that, a second volume had made every search several times dearer. [The scale model](scale-model.md) showed neither. It did not limit the page cache, had one volume, and skipped the whole move.

## What it now limits

| Limit | How | Why so |
| --- | --- | --- |
| A lookup server's machine's memory | A memory group, at 4 GiB for each core times the share, and 96 MiB | Linux charges a page to whoever touched it first. So the server's files leave the cache, and its `mirror_data` is written again, from inside the group. |
| Its disks' reads | A throttle of 20,000 a second for each volume, times the share | Otherwise sixteen small servers would each have a whole disk. |
| A second volume | One loop device with direct I/O, for all servers' folders of the new log | The server compares device numbers, so a link within one file system will not do. Without direct I/O each page would be cached twice. |
| The late move | `--hurry-to 70` in place of `--hurry-move` | The last 30% take six minutes at the real pace. |

The figure of 20,000 is from `fio` on the development machine's virtual disk, with random reads of 4 KiB, beside other work:

| Reads in flight | 1 | 4 | 8 | 32 |
| --- | ---: | ---: | ---: | ---: |
| Reads a second | 20,500 | 42,600 | 48,500 | 52,100 |
| Mean wait, µs | 48 | 93 | 164 | 613 |

The test machines are about 2.5 times slower. **Such a disk overlaps only two or three reads.** So a server that frees its processors during a disk's wait will soon meet the disk's own limit, and needs fewer misses too.

## What went wrong

- **The first run filled the disk.** The model kept all 47.3 million heads, which is 2.3 GB on each of 22 servers. It now divides the heads too. That is also truer for the cache, in which an undivided log tree would count 32 times. A proof is a little shorter for it.
- **The second ran beside other work, at a load of 150 to 260,** and its generator lagged by seconds. Its waits and misses therefore say nothing.

Its memory does, for 0.6.1 at a 32nd of `200.toml`. These are means of 16 servers, in MB, under a limit of 1,174:

| Moved | Heap and stacks | `mirror_data` | Cache of files | Major faults a second |
| ---: | ---: | ---: | ---: | ---: |
| 70%, before the move resumed | 216 | 628 | 249 | 14 |
| 75% | 328 | 634 | 199 | 160 |
| 79% | 366 | 642 | 148 | 190 |

The mirror, times 32, is 20 GB, where the real one was 19. The heap, less its fixed part and times 32, is 8.6 GB where the real one was 7. So the model's servers are squeezed as the real ones were.

## What it cannot show

A server with a quarter of a core still has one whole Go processor. So it can wait in page faults for three quarters of the time before that costs it anything, which a real one cannot. Whether faults hold the processors needs one server on whole cores.
