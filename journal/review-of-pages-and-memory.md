# A review of the waits for pages, and of the forecast of memory

This reviews [the waits for mapped pages](a-disks-wait-holds-no-processor.md) and [a lookup server's memory](a-lookup-servers-memory.md).
Each run was made once, on a development machine with a load average of 200 to 360.

## A stalled disk ended the process

A fault used to hold a processor, which also bounded the faults in progress. It now holds a thread, and Go ends a process at 10,000 threads.
The queue for the disk covers only a lookup server's foreseen misses, and the guard in `internal/node/disk.go` covered only a log with a disk of its own.
Admission lets in one request for each 16 KiB of its memory, which is 16,384 on a large lookup server. No miss was foreseen during a stall, since Linux counts a major fault only when it ends.

We put one node's data on a loop device over FUSE, evicted its pages and hung the device. We then piped 2,400 searches a second for 12 s, under 24 tokens, to a log of 60,000 labels.

| Program | Most threads | After the disk came back |
| --- | ---: | --- |
| A lookup server of 0.6.1 | 11 | It answered. |
| A lookup server, or a replica, with the new waits | 10,000, after 4 s | It had died of `thread exhaustion`. |
| A lookup server with the guard | 4,009 | It answered. |
| A replica with the guard | 4,260 | It answered. |

| Option | Outcome |
| --- | --- |
| Raise Go's limit on threads | Not built. A container's limit on tasks would end the process instead. |
| Count the tasks in `Touch`, and queue there | Not built. Every cached read would write a shared counter. |
| **Guard every backend, and suspect an unwatched disk at 4,000 blocked tasks** | Chosen. It costs two atomic additions for each request, and 0.2 to 0.3 µs more while over 500 are in progress. |

At 4,000, a stall of a shared server's main disk stays below the count that makes another log's own disk suspect.
The guard is on the public port. Calls from peers do not pass it, and we did not flood those.

## Other finds

| Find | Outcome |
| --- | --- |
| The forecast excused any server that was already short, even by a megabyte. One that needed 21.95 GB now and 35.2 at the end was refused with 22.0 GB, and passed with 21.5. Raising `--percent` in steps could get there too. | Mended in "Refuse a move for a server that is only just short already". |
| The sample of used pages was taken in `Cached`, so a stale bit made it wait for the disk under a shard's lock. | Mended in "Sample a read's use only once it has been made, and keep a refused reader's buffers". |
| Before that commit `TestEvictionsByTheSystemAreNoticed` ran past 15 s in 85 of 150 shuffled and repeated runs. We infer that its polling of `Cached` read the page back in. | After it, 180 of 180 such runs passed. |
| Each search that a busy disk refused threw away its reader's buffers. | Mended in the same commit. |
| A rise of `--rate` alone is not rehearsed, though a lower rate is one way past the refusal. | Not mended. The manual says so. |
| Two mechanisms told the kernel which pages are in use. | "Leave the marking of used pages to the reads" removed one. |

## What held

- A disk that fails its reads under 2,400 searches a second raises `SIGBUS`, and both roles reported damage and did not crash. The lookup server waited to copy, and the replica exited with the disk's error.
- With the old log's own disk hung, or failing, a shared server answered all of about 100 lookups in the new log.
- We suspected that a scrub would miss damage to a file's offsets, which are now in the heap. It opens each shard again, so it reads them afresh.
- We suspected that a pooled workspace could keep pointers into a closed file after a panic. A failed job's workspace is dropped.
- A lookup server with `memory = "128MiB"` collected 17 times in 15 s of that load, where 0.6.1 collected 5 times. Both spent under 1% of their processor time on it. Its live heap was far below its budget. Near the budget the room is what it was, by the code.
- `go vet` passes on the servers' packages for macOS and for Linux on arm64. The client and the SDK do not import `internal/host`. A seed of the simulation replays.
- The race detector found nothing in `internal/host`, `internal/store/tree`, the node's tests of disks and heap, or 39 of the 45 tests of `internal/store/paged`. The other six were too slow under it.

## After "Wait for pages without assembly"

An unforeseen fault holds its processor again, unless its disk is guarded. So the stall above now freezes the node at 11 to 13 threads, as it did 0.6.1, and the node answers afterwards.
The bound on threads still matters for foreseen misses, which a replica does not queue. A log's own disk that hangs or fails still stops no other log: none of 178 lookups failed in either case.

**One thing is worse than in 0.6.1.** We left the old log on the server's disk, gave the new log its own, and hung the server's. The process froze, and 28 of 29 lookups in the new log failed, where 0.6.1 failed none of 169.
That release made a system call for every view once any log had its own disk. Doing so again would bring back the cost that this work set out to remove, we thought. [It cost far less, and has been mended](a-disks-wait-holds-no-processor.md#without-assembly).

**Linux does not count a slow fault of a plain read.** `TestEvictionsByTheSystemAreNoticed` failed in 18 of 400 runs on a busy disk. We first guessed that `MADV_POPULATE_READ` goes uncounted, but it is counted.
With `GODEBUG=asyncpreemptoff=1` none of 296 runs failed. We infer that the runtime's signal interrupts a fault of over 10 ms, whose second try is then minor. The test now faults in a system call.
The product has the same gap: `watchEvictions` sleeps on while every unforeseen fault is that slow. One quicker fault wakes it. The count of blocks read would not have that gap, but each probe of a disk would raise it.

## After "Guard the server's disk too, once a log has its own"

Another reviewer, a model, ran both hangs again on real processes, once each. With the server's disk hung, none of 202 lookups in the new log failed, and with the old log's own disk hung none of 201.
Nine and ten threads were waiting for pages, so the hangs were felt. These finds are from reading, and none is mended:

- No test fails if `findOwnDisks` stops guarding the server's disk. Nor does one if `unwatched` is left out of `guard` or `assemble`, since its test calls it directly.
- A log's own folder is guarded even on tmpfs, as in the first of those runs. So its files pay for the system calls, although they cannot wait.
- `dropCopies`, in the client, compares paces over as little as 250 ms and one step of the leading reply. A hedge with a step every 200 ms can thus be dropped beside one with a step every 2 s. Its address may be asked again.
- It also counts the leading reply's steps from the furthest that any had got. After a reply has broken off at 100 steps, two new copies share the link until about step 200, where one used to go at step 101.

## Not tried

We did not run on arm64, a kernel before 5.14, a container with a limit on tasks, or the forecast on real processes that are short of memory.
