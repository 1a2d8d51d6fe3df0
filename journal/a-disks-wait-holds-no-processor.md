# A disk's wait holds no processor

## The problem

At full size, 0.6.1's lookup servers ran short of page cache late in the move. They refused 26% of lookups while they used 4.4 of their 8 cores, and each read 52 MB a second.
We inferred that page faults held Go's processors, that the collector waited for them, and that the gate took this for a lack of processors.
Separately, `host.AvoidFaults` kept [a hung disk](bugs/one-logs-hung-disk-froze-the-server.md) from freezing a server by three system calls for each piece, which took 54% of the servers' time.

**The touch that this entry chose has since been replaced,** because it needed assembly. [The last section](#without-assembly) says how. The other figures are of the code before that.

## How we measured

`BenchmarkShortage` is one server's stores and its gate on four whole cores, during a move, with no network and no monitoring. It offers searches at a fixed rate, and times each from when it was due.
It had 6.3 million leaves, all on the disk, and its searches read 640 MB of files. A memory control group held the page cache constant: a script reset the limit to the heap plus that much, twenty times a second.
Each run counts 8 s. The machine had other work, at a load of 70 to over 1,000, so the runs had the highest priority on their cores. The disk was shared too.

## The cause

| Part of the inference | Verdict | Evidence, for 0.6.1 |
| --- | --- | --- |
| Faults hold processors, and the gate refuses for it | Confirmed | With 93% of the cache and 30,000 offered, it refused 6,200 a second on 2.05 cores, while it read only 29 MB a second. The new code, run next, answered all. That is one pair, with a fixed limit and no raised priority, while others used the disk. |
| Cached lookups wait behind the misses | Confirmed | In every run that refused, the 200 busiest labels waited as long as all the others. |
| The collector waits for the faults | Not a cause here | It waited 0 to 7 ms in each run of the tables, and 36 ms in that pair. |
| The disk's own limit | Matters as much | With the disk throttled, both versions read about 60 MB a second at 75% and 50%. Then only refusing the right lookups helps. |

The real servers' figures fit too: 13,000 reads a second at 0.27 ms each would be the 3.6 cores that they left unused. We did not measure that wait.

## Options

Making sure of one cached piece of 6 kB, in `BenchmarkCachedPiece`, in one run. A search has some hundreds of pieces, counting offsets.

| Way | ns | Outlasts a hung disk | Why not alone |
| --- | ---: | --- | --- |
| `MADV_POPULATE_READ`, as in 0.6.1 | 539 | Yes, but for a page that is evicted at once | Its cost |
| `MADV_WILLNEED`, as in 0.6.1 when files outgrew the cache | 435 | No | The fault that follows still waits. |
| `mincore` | 553 | As the first | Its cost |
| `pread` into a buffer | 913 | Yes, wholly | Its cost |
| A bitmap of absent pages | 9 to 14 | No: one stale bit freezes the process | |
| Touching the piece in the state of a system call, with the bitmap | 94 | As the first | |

**A cache of our own,** filled by `pread`, would have a hit as cheap as the bitmap's, and would close the last window. We did not build it.
It needs a budget that is right, since too large a one kills the process, and replicas share their machines. Readers hold slices of pages, so eviction needs a grace period, and a mistake there would read as damage. It is also cold after each restart and each sweep.

**We chose the last two together.** The bitmap says when to ask the disk, and may be wrong. The touch makes a wrong bit harmless.

- `runtime.entersyscall` marks the thread as outside Go, with no entry to the kernel. A fault there stops no collection, and the runtime can take the processor away. The runtime promises to keep it for `linkname`.
- The runtime's monitor looks only every 10 ms when it is calm, so it seldom takes a processor from a wait of 0.2 ms. A known miss therefore uses `entersyscallblock`, which hands it over at once.
- In that state the runtime treats `SIGBUS` as fatal, and a failed read raises one. So a handler in assembly knows the one instruction that loads, and passes all else on. The arm64 one has run only under `qemu-user`.
- The kernel tells nobody what it evicts. While the process has major faults, a task runs `mincore` over the open views, on about 2.5% of a core.
- The files' offsets moved to the heap, since each piece needed two of them. A batch's lines are touched in one call for each round.
- A search queues before its first miss: 16 go on, 1,024 wait for 250 ms, and the rest are refused. It gives up its turn meanwhile, so its token is not charged.

## Running short

20,000 searches a second were offered. Reads were throttled to 10,000 a second, which is the [model's](a-model-that-runs-short-of-memory.md) figure for four cores. Each cell has three runs.
The first three rows of each table alternated. The last row ran afterwards, and not at 100%.

| Answers a second | 100% of the cache | 90% | 75% | 50% |
| --- | --- | --- | --- | --- |
| 0.6.1 | All | All | 12,574 to 12,763 | 5,192 to 5,319 |
| The bitmap, the touch and the queue (456a201b) | All | All | 16,075 to 16,129 | 11,196 to 11,432 |
| And a sample of uses (3c533bb8) | | All | 17,083 to 17,249 | 12,282 to 12,375 |
| **With the sample after the read** (a37d566b) | | All | **16,744 to 17,082** | **12,008 to 12,067** |

| p50; p99, in ms | 100% | 90% | 75% | 50% |
| --- | --- | --- | --- | --- |
| 0.6.1 | 1.9; 12 to 69 | 1.6 to 3.7; 41 to 156 | 489; 577 to 794 | 557 to 571; 767 to 1,060 |
| 456a201b | 1.6; 7 to 11 | 1.4; 10 to 13 | 4 to 7; 264 to 270 | 2 to 3; 300 to 305 |
| 3c533bb8 | | 1.4; 9 to 16 | 9 to 13; 255 to 265 | 3 to 4; 296 to 299 |
| a37d566b | | 1.4; 9 to 14 | 4 to 12; 254 to 259 | 2 to 5; 296 to 301 |

So a quarter less cache costs 15% of the answers where it cost 37%, and half costs 40% where it cost 74%. The busiest labels' p50 is 1.4 to 3.3 ms where it was 490 to 570.
Their p99 is still about 200 ms, probably because their pages are evicted too. We did not measure the queue apart from the bitmap.

There were at most 582 threads, against 13. The heap was up to 170 MB larger, which we put down to the buffers of waiting searches.

**The sample of uses.** Linux counts no read through a random mapping as use. While it evicts, we now tell it of about one read in sixteen by `MADV_POPULATE_READ`.
By itself that gave 6 to 9% more answers from a throttled disk, and a third fewer major faults at 90%. It is the one system call that a cached page can still cost.
We had hoped for more from the order of eviction. But keys are random, so outside the busiest labels each page of leaves is as likely as any other.

## With everything cached

`BenchmarkFullSize/old` with 256 shards, on tmpfs and patched to build no history, which would have taken too long. The two versions ran at the same time, in two rounds of four counts each. These are means, in µs of processor time.

| | Edge, 0.6.1 | Edge, now | Phone, 0.6.1 | Phone, now | Leaf applied, 0.6.1 | Now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| First round | 46.4 | 47.5 | 67.2 | 69.4 | 14.0 | 15.8 |
| Second, with a shorter check of the bitmap | 52.7 | 53.8 | 83.3 | 86.7 | 16.9 | 19.0 |

**That misses the goal of no dearer:** a search costs 2 to 4% more, and a leaf 13% more, than in a 0.6.1 that takes its files to fit and so never asks the disk.
A server at full size did ask. In `BenchmarkShortage` at 100%, where 0.6.1 asks too, it used 1.16 to 1.21 cores and the new code 1.06 to 1.23. A second volume now changes nothing on this path, where it cost six times as much.

## What did not work

**With a fast disk and busy cores there is no gain.** With no throttle, 78% of the cache and 30,000 offered:

| | Answers a second | Cores, of 4 |
| --- | --- | --- |
| 0.6.1 | 26,442, 29,992, 27,929 | 2.0 to 2.3 |
| Now | 30,272, 28,267, 28,597 | 2.8 to 2.9 |
| Now, with the bitmap corrected more often | 26,140, 25,307 | 2.7 |
| 0.6.1 with `GOMAXPROCS=8` | 23,094, 29,971 | 2.2 to 2.4 |
| Now with `GOMAXPROCS=8` | 29,073, 29,989 | 2.9 to 3.1 |

A miss now costs more processor time, for the handing over, and a queue still stood at the gate with a core unused. We guessed that unforeseen faults were to blame. But the third row cut those from 3,000 a second to 650, and was worse.
In an earlier run the threads waited 3.6 s each second to be scheduled. So our next guess is that waking threads lengthens the gate's rounds, each of which admits a fixed amount. The benchmark starts cold, so its token may also lack the usual rate that would earn it longer rounds.
A worker for each core that parks a search and goes on, with no change of thread, would avoid both.

**Reading around faults** is gone (90f3747a). A tree that took its files to fit let a fault read up to 8 MB. Known misses no longer fault that way, so it warmed nothing, and in a shortage it could only evict more.
At 75% of the cache, with the tree told that it had room, the code without it answered 17,467 a second. With it, one run ended without a result, with only 41 of its 468 MB of cache mapped. An earlier one was void, since its pages were charged to another group.

**The first version could end the process.** Reads that hold no processor keep coming, each with a thread, and only logs on disks of their own had a bound. A reviewer, a model, reached Go's limit in four seconds of a stalled disk. 08e83eac bounds them.
The same reviewer found that the first sample of uses could wait for the disk under a shard's lock.

## What is left

- A page that is evicted between its touch and its use still faults on a processor, so that known issue stays.
- The hung and the failing disk of the original case both pass on real processes, with no failure in 171 and 157 lookups. That was before the sample of uses, and the hung disk passed again after it, in 202. The case needed `init --trial`.
- The shortage has not been run on a whole lookup server with sockets and monitoring. Bulk work keeps its turn while it waits for the disk, and its reads do not queue.

## Without assembly

The system must be written in Go, and the touch needed a handler of `SIGBUS` in assembly for each processor. It came in 456a201b, and went in 5da59601. We considered these in its place:

| Option | Outcome |
| --- | --- |
| The same touch in Go, with no handler | Not built. A failed read, or a file that was cut short, would end the process for every log. |
| Only the bitmap | One stale bit on a hung disk freezes every log. |
| **The bitmap, and a system call before each read only while some log has its own disk** | Chosen. A known miss waits in `madvise`, and still hands its processor over at once. A `mirror_data` on tmpfs that all logs share does not pay. |

We first guarded only the log's own disk, expecting the server's to cost nearly what 0.6.1 paid. A reviewer, a model, then hung the server's disk: 28 of 29 lookups in the other log failed, where 0.6.1 failed none.
And the guess was wrong, since offsets are now in the heap and a batch makes one call for each page. So both disks are guarded. These are µs in `BenchmarkFullSize/old`, with 256 shards and no history, as means of three on a loaded machine:

| | Edge | Phone | Leaf applied |
| --- | ---: | ---: | ---: |
| With the assembly | 47.4 | 70.7 | 11.8 |
| Without it | 50.1 | 70.3 | 11.0 |
| Without it, and every file guarded | 62.2 | 99.3 | 12.8 |

**Two goals are therefore missed.** On a server that gives a log its own disk, a cached page costs a system call, which makes a search 24 to 41% dearer where 0.6.1 made it six times as dear.
Elsewhere a page that was evicted since the last survey holds its processor while it is read. The runtime seldom took a processor from so short a wait anyway, but we have not repeated the tables of running short on this code.

[A later entry](asking-the-kernel-less.md) halves the guard's cost, and finds that most of the sample of uses was wasted.
