# Asking the kernel less, and what is left of a search

## The problem

Proofs and records of 256,000 searches a second took 24 cores, for a floor of 4. Asking the kernel about pages took 4% of a lookup server and 13% of an old voter.
A server that gives a log its own disk paid [a system call for each cached page](a-disks-wait-holds-no-processor.md#without-assembly).

**A search in a shortage is now 7 to 9% cheaper, and one on a guarded disk 13%. A search of cached files is about 3% dearer on our machine.** So the floor is as far away as it was.

## Where the time went

These are 18 profiles of lookup servers on real machines at a quarter of the size, and one of an old lookup server at full size.

| Part of a proof's time | A quarter | Full size |
| --- | ---: | ---: |
| Touching pages, whose misses overlap | 9% | 13% |
| Misses one after another, for each key: its partition, hold, shard, horizon, the bitmap of cached pages, and the tables of blocks and of chunks | 11% | 11% |
| The sample of uses | 0 to 9%, by server | None. That server was not short of cache. |

The rest is flat. Hashing, absent labels' VRF proofs, fronts, plans and the short form each take 5 to 12%.

## The sample of uses asked about the heap

While the cache was short, `Touch` told the kernel of one touched byte in 64, unless it was on tmpfs. But most touched bytes are in the heap, where the call does nothing.
d1d9d3c4 samples only files on a disk. d61c9472 goes further: each round of a batch lists its pieces of files, and `host.AllResident` sees those, so `Touch` only loads.
Views on tmpfs are no longer surveyed either. The survey has a fixed share of a core, so it now reaches the disk's views sooner.

We used no control group. A task in the benchmark evicted 3,000 random pages a second with `MADV_PAGEOUT`. That makes the process short, but
**does not show whether the kernel still keeps the busiest pages.** A piece is now sampled once in 16 touches, where a page of leaves had been about once in four.

| `BenchmarkFullSize/old`, 256 shards on ext4, side by side | Before | After |
| --- | ---: | ---: |
| All cached, µs | 35.7 | 36.8 |
| Short, two phases, µs | 56.7, 60.8 | 51.2, 56.4 |
| Of that, the sample | 5.5 | 1.4 |
| kB read for a search | 0.19, 0.32 | 0.17, 0.30 |

An earlier pair that did not run at the same time gave 54.0 and 60.4 against 53.0 and 62.8.

Most of a voter's 13% is not asking. `MADV_WILLNEED` starts the reads themselves, and is 11% of a voter at a quarter of the size. The sample was 3%, and surveys are 3 to 7%.
We left the survey's pace alone. It is at most 2.5% of one core, and a slower one means more faults that hold one of a voter's two processors.

## A guarded disk

| Option | µs, beside the same build unguarded | Verdict |
| --- | --- | --- |
| A `madvise` for each page in each round, and again when it is opened | 52.1 and 36.1; 55.5 and 32.8 | Before |
| Not again when it is opened (5d9f680f) | 47.8 and 32.6 | Kept |
| One call for each round's bytes (998f230b) | 47.6 and 37.5; 52.0 and 33.8 | Little gain. The call costs about 2 µs, and a search made four. |
| **One call for a batch's whole pieces** (d61c9472) | **45.3 and 37.7** | Chosen. The guard costs a fifth, where it cost 44% in that run. |
| Trust a page for 100 ms after its last call | | Not built. It widens the known window for a freeze from microseconds to that. |
| Guard only while the kernel reclaims | | Not built. A server that writes files reclaims nearly always, and a disk may hang before the first reclaim is seen. |

The call is `process_vm_writev` within the process. It copies one byte of each page, waits for a disk as any system call may, and needs no descriptor or lock, as a write to a file would.
It stops at a page that cannot be read, so the pages after that get a `madvise` each. A system that forbids the call therefore costs what it did. The case of the hung disk passes on real processes, with no failure in 215 lookups.

## Misses one after another

One short loop now touches each key's partition, hold and shard, and one more round touches the bitmap and the two tables. The first form, in three rounds, is f54319ba, and the loop is 4eaa7311.
Finding a leaf verifies only its bucket, since a wrong count in the page's head leads to a wrong checksum. No test had noticed if it verified nothing, and `TestNoFlippedBitOfAPageMakesFindWrong` now does.
Both readings of a page use the fresh leaves that the touch saw, with no lock (5d9f680f and 9a29eb9d).

Two programs side by side differed by up to 8% for no reason. So a scratch build switched between the forms every 300 searches, in one process, **on a whole tree of 236 million leaves** on tmpfs.
For the last column it flushed the heap from the processor's caches before every four searches.

| µs a search | Four cores, three times | One core | Flushed |
| --- | --- | ---: | ---: |
| Before | 37.0, 36.9, 36.4 | 38.1 | 48.0 |
| No second look at a page | 35.8, 36.5, 36.0 | 37.3 | 46.6 |
| And the shards touched | 36.5, 36.6, 35.8 | 37.5 | 46.8 |
| And the round of indexes | 36.2, 37.0, 36.4 | 37.8 | 45.4 |

**So the two touches cost about 1% here, and gain 3% only with cold caches.** With a sixteenth of the tree they cost 2% and gained nothing. We kept them on the real profiles' word.
This machine has 260 MB of cache, and spends 0.4 µs a search in taking holds where the real ones spend 2.6. We expect about 5% there, and have not measured it.
If a real profile has no less in `Tree.acquire`, `Blocks.From`, `host.Cached` and `identity.depth`, remove `touchShards` and `wantIndexes`. [The real profiles](the-story-on-200-cores.md#what-the-changes-gained-on-real-machines) have less there, but no less in all, so both are gone.

A lookup server also no longer reads the clock to choose its view (bf21ead5). That was 0.4% of a real one.

## Against 0.7.0

a753aa65 and 37964418 ran side by side three times, with four programs on four cores of a busy machine. The later one also has the changes to applying and hashing. The answers' mean lengths were equal.

| µs of processor time for a search | 0.7.0 | Now |
| --- | --- | --- |
| Short of cache, second phase | 72.7, 61.0, 62.7 | 69.7, 56.0, 59.3 |
| Guarded | 54.1, 48.5, 51.6 | 45.8, 42.4, 45.7 |
| Cached, on ext4 | 32.2, 30.6, 31.7 | 37.4, 33.2, 32.3 |
| Cached, on tmpfs | 33.0, 32.0, 31.6 | 42.3, 33.2, 37.5 |
| The same with a core for each program, and 128 shards, twice | 31.0, 31.1 | 32.3, 33.9 |

**A cached search was dearer in every pair,** by 2 to 28%. Switching within one process put the two touches at 0 to 4%, and the hash's sixteen lanes at between a gain of 1% and a loss of 4%.
The profiles of the last row differ by 3% in all. We put the larger gaps down to the crowded cores, and did not show that.
[On a quieter machine](timing-the-gains-of-0.8.0.md#a-search), these changes alone left a cached search as dear as it was in most rounds, and took 22% off a guarded one.

## What lost

| Tried | Result |
| --- | --- |
| Profile-guided optimization, from the real profiles of all roles | 39.1 µs against 39.0 for an edge, and 54.8 against 54.1 for a phone, in one pair. The profiles were a few hours old. Nothing outside the store was timed. |
| The mirror on a tmpfs with `huge=within_size` | 35.0 µs against 34.7, in one pair with a sixteenth of the tree |
| Collapsing the whole heap into huge pages, with the whole tree | 36.4 µs against 35.2. Go has no way to ask for that, and a collapse copies memory under a lock of the whole process. |

## Wrong guesses

- We took the real servers' `madvise` for the guard. None of them was guarded. The line numbers showed the sample.
- We expected one system call in place of five to save most of their time. It saved a tenth, until whole pieces made it one call for a batch.
- We expected 3 MB of other reads between packets to give a real server's cold caches. Even 640 MB did not.
- The first form of the second look's removal gained nothing, because `slices.AppendSeq` of a method allocated.

## What is left

No line but the touch has over 4% of a search. The touch is bound by the number of lines, so only a smaller page head or fewer kept entries would shorten it.
Hashing each rung's VRF proof to its key takes 2.4%, and the ledger of entries 3%.
