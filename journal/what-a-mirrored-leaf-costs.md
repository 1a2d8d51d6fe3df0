# What a mirrored leaf costs

## The problem

Every lookup server applies every leaf of its log, and later sweeps it into a file. In a move that is 43,000 leaves a second on each server,
or 19 cores in all. The floor that we had set, half a core, is for doing the work once.

**We took about a tenth off, and did not find a way to do the work once that pays.** No format or message changed.

## Where the time goes

These are µs for each leaf, before the changes. The first column is three of the old log's servers in a full-size run, 8 to 12% into the move.
The others are `BenchmarkMachine` with half of the partitions, which is 100 million leaves at their true depth, on a crowded Intel Xeon.

| | Real servers, old log | Benchmark, old log | Benchmark, new log |
| --- | ---: | ---: | ---: |
| Applying | 11.0 | 9.2 | 6.9 |
| Sweeping and saving | 10.2 | 3.4 | 2.6 |
| Hashing, within both | 3.0 | 3.1 | 3.1 |
| System calls, within both | 5.5 | 1.6 | 0.5 |

On the real servers, applying was 5.8 for the leaf's bucket and page, 4.0 for the nodes above, and 0.8 for fronts. Decoding the feed, the journal and the collector
came to about 1 together. A server pulls only its own share's writes, so there was no decoding to spare.

Their sweeps were three times the benchmark's. We take much of that gap for the profile's timing, and did not measure it. When the heap first fills, all shards are equally full, so a sweep frees
half of what it will later, and twice as many are needed. Three quarters of a sweep's system calls are the writing itself.

**A mirror's own floor is about 4 µs,** by calculation. A leaf changes about 50 hashes, at 45 to 50 ns each. Some 38 of those are its bucket's, for which the file keeps no inner hashes.
A sweep writes 1.7 kB or more for it, at 0.8 ns a byte in the kernel. The rest is flat: branches that cannot be guessed, and about 80 lines of cold memory.

## What we kept

Each row adds one change to a753aa65. The five programs ran side by side on five cores, three times, with a sixteenth of the partitions and 7.5 GB of `memory`.
The figures are all of a store's processor time, in µs for each leaf.

| Change | Old log | New log |
| --- | --- | --- |
| None | 15.5, 14.7, 14.9 | 11.0, 10.8, 10.8 |
| Sixteen hashes at once with AVX-512 (a101b807, 246aa527) | 14.9, 14.5, 14.9 | 10.9, 10.5, 11.1 |
| New values go up a shard without being read back, and a series is pruned in place (4ee0ece2) | 14.2, 14.0, 14.3 | 10.8, 10.3, 10.5 |
| A page is planned from its buckets' last values, and 32 pages are hashed together (a334b6a1) | 13.7, 13.6, 13.6 | 9.8, 9.4, 10.0 |
| A sweep carries the latest epochs' leaves over with their hashes (3636c3c7) | 13.5, 13.2, 13.3 | 9.8, 9.5, 9.9 |

| All of them, in other settings | Old log | New log |
| --- | --- | --- |
| With AVX-512 turned off, twice | 16.6 and 16.5 to 14.8 and 15.1 | 12.0 and 12.1 to 11.2 and 11.0 |
| With 100 million leaves, once | 13.2 to 11.6 | 9.9 to 8.4 |

That is 1.1 to 1.7 µs, or by calculation 1 to 2 of the 19 cores. The heap and the files are as large as they were. Replicas insert with the same code. In the last third of `BenchmarkArrival`
a label took them 40.3, 40.6 and 40.1 µs before, and 39.4, 37.9 and 37.5 after. In its first third one run of three was slower.

The lanes gain only in the old log's applying, by 0.4 to 0.6 µs. They take 53 ns a node where pairs take 68, and we have not run them on an AMD processor. Searches neither gain nor lose:
hashing is 10.0% of one with lanes for thirteen nodes or more, 10.7% with lanes from ten, and 10.4% with none. The tables above were made with ten.

[The first attempt at lanes](vector.md#hashing-nodes) had lost. Three things stood in the way:

- It transposed with scalar code. Four rounds of one permutation do that in registers.
- Go 1.26 fuses two bitwise operations into one only if the words are signed.
- A shift by a constant, or a zero vector, can compile to an SSE instruction. A few of those made a node take 2,600 ns, and so did the race detector's calls. `TestLanesDoNotStall` guards against both.

## Doing the work once

Voters hash the same buckets, so they could send what they have found.

| A voter would send | Bytes a leaf | Outcome |
| --- | ---: | --- |
| Each changed node's hash | About 290 | Not built. The follower would no longer compute the root, so it would match nothing. |
| The bucket's and the page's hash | 64 | Not built. The root would vouch for the page's hash, but not for the leaf. A leaf that was damaged on its way would be stored under a good checksum, and served. Pages also lie at different depths on each server. |
| The leaf's siblings within its bucket | 120 | **Built as a prototype (de905098), and removed.** The follower hashes one path, so the signed root still vouches for each leaf. |

In the prototype one process plays both parts, and a profile tells them apart. The tree's tests pass on it. It has no network, so the last three rows are calculated, from the 7 and 9 ns a byte that
receiving and sending took in [the check of all labels](where-the-time-goes.md). Those were small messages, so the rows are upper bounds.

| For each leaf, µs | |
| --- | ---: |
| A follower saves, in the old log and the new | 2.5 and 3.0 |
| A voter that supplies siblings pays | Up to 1 |
| It pays to send them to the leader, and the leader to receive them | 1.9 |
| A follower pays to receive them | 0.8 |
| Its source pays to send them | 1.1 |

With free bytes, 20 servers would save 2.3 cores. At those prices they would save about half a core, and the old log's leader would send up to 57 MB a second more.
The voters, which are the tightest machines, would pay. And followers now apply an epoch while the voters do, where they would have to wait for the votes, so each head would reach phones later.

The gain is small because hashing is only a quarter of a mirror's work. The rest is keeping the result, which no other machine can do for it.

## What else lost

| Option | Result |
| --- | --- |
| Sweep the shard that has held the most heap for longest (6733e5b3) | Sweeps of fronts took a fifth less, and a leaf 1% less in all. That is within the noise. |
| Huge pages for the heap | 1 to 3% less, in one run. Go returns memory in small pages, so the heap would grow. Not built beyond that trial. |
| `huge=within_size` for the mirror's tmpfs | System calls rose from 2.2 to 3.4 µs, in one run. We suspect that a virtual machine pays its host for each new huge page. |
| Touching up to 48 of a page's fresh leaves, and the offsets sooner | The wait moved, and the sum stayed. |
| Unrolling the lanes' rounds by four | No gain. |
| Keeping the two hashes for history once for all leaves that share them | Not built. By calculation it takes a tenth off a fresh leaf's 460 bytes, and 2% off the time. Tails would grow by as much. |
| Deriving a copied bucket's new checksum from its old | Not built. It would save under 3% of a sweep. |
| Writing a sweep over the pages of the last file that was retired | Not built. We guess 1 µs. A file is unlinked while readers still have it, so this needs another life for files. |

## Wrong guesses

- We expected the lanes to halve the hashing. An Intel core has two ports for wide work, and only one of them rotates.
- We expected the nodes above the pages to fall from 3.5 µs to 2.3. They fell to 3.
- We took the cost for cache misses and page faults. It is hardly greater with 100 million leaves than with 12 million.

## What would help more

Sweeps fall in proportion to the heap, which is a third of `memory`, up to 3 GiB. Beyond that, only fewer mirrors, or mirrors of part of the tree, change the sum.

```sh
go test ./internal/store/paged -run xxx -bench Machine/load -benchtime 1x -servers 10 -heads 677285 -data D -mirror /dev/shm/M
# then, on a copy of both folders:
go test ./internal/store/paged -run xxx -bench Machine/move -benchtime 1x -servers 10 -heads 677285 -data D2 -mirror /dev/shm/M2 \
  -rate 40000 -period 85ms -entries 480 -memory 7500000000 -quiet -cpuprofile cpu
go tool pprof -top -cum -tagfocus log=old cpu
```
