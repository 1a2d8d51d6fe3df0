# The baseline

Commit **849fa0d** is the first on which both acceptance runs of the move ended with no violation.
Later speed claims are measured against it. It already has the fleet's routing, its memory of
tombstones and a first round of work on the VRF, so it is not a naive version.

Each figure is from one run on one virtual machine (32 cores of an AMD EPYC, 125 GB), with all
20 nodes and the generator on it, and `GOMAXPROCS=8` for the generator. Other heavy work had been
asked to pause, but the machine was not ours alone. To compare a later commit, run both side by side.

## The move under load

Each log has 3 sequencers and 3 cells of 2 replicas, with at most 4 cores a node. Requests go straight
to the label's holder, without the compact encoding. The heads are thinned with the scale
(473,000 and 189,000), so proofs are shorter than at full size.

    A: keyferry-fleet drill move --scale 0.01 --seed 31
    B: keyferry-fleet drill move --scale 0.004 --seed 32 --updates 3000 --aim --lookups 200

| | A | B |
| --- | --- | --- |
| Accounts | 400,000 | 160,000 |
| Lookups and updates a second | 2,000 and 30 | 200 and 3,000, aimed |
| Violations, by the ledger and the independent checker | 0 | 0 |
| Labels in the final check | 400,197 | 180,198 |
| Lookups missed | 0 of 122,804 | 4,222 of 12,790 |
| Updates missed | 0 of 1,875 | 8,526 of 193,809 |
| Lookup wait, p50 and p99 | 2.1 and 24.6 ms | 236 and 2,195 ms |
| Lookup p99 in the worst 10 s | 39 ms | 2,589 ms |
| Update wait, p50 and p99 | 0.6 and 2.3 s | 1.1 and 16.6 s |
| Updates that met their label mid-move, and their p99 | 93, 2.9 s | 69,963, 16.3 s |
| Sync of 500, p99 | 250 ms (of 10) | 762 ms (of 5) |
| Head age, p99 | 1.1 s | 1.4 s |
| Bytes a lookup | 13,323 | 12,337 |
| The move, and its limit | 49.4 s at 10,001 a second | 50.8 s at 4,001 a second |
| Server CPU | 566 s, 9.2 cores | 1,080 s, 17.2 cores |
| Generator | 2.0 cores | 5.1 cores |
| Disk, all replicas of both logs | 4.9 GB | 2.3 GB |

In A, the lookup p99 was about 4 ms before labels began to move, and 13 to 39 ms while they did, so
it misses the target of 10 ms on one machine. The old replicas used 264 s of the CPU, the new ones
205 s, the sequencers 89 s and the mover 4 s.

B is a test of safety, and its waits are no baseline. It kept up with no miss until labels began to
move, and fell behind from then on. Every miss was the generator's own refusal for want of a
connection, so we guessed that its pool for searches was too small, and made it 13 times larger
(e551f12). Missed lookups fell to 45, but missed updates doubled to 16,766, their median wait rose to
7.7 s, and the generator ran out of file descriptors. So the pool was only where the queue showed, and
we put it back. We have not found whether the limit is the generator's 8 cores or the servers.

## One core

    keyferry-fleet bench all --labels 400000 --seed 33

| Operation | Server, µs | Bare handler, µs | Ratio | Client, µs | Bytes |
| --- | --- | --- | --- | --- | --- |
| Lookup, 1 version | 98 | 37 | 2.6 | 366 | 7,563 |
| Lookup, 16 versions (labels repeated) | 185 | 60 | 3.1 | 1,446 | 26,303 |
| Lookup, 1,000 versions (labels repeated) | 253 | 65 | 3.9 | 2,601 | 33,396 |
| Lookup, absent | 235 | 45 | 5.3 | 258 | 6,915 |
| Sync of 500, 450 absent | 120,936 | | | 156,515 | 3,945,669 |
| Monitoring after two weeks | 6,348 | | | 2,362 | 70,678 |
| Consistency from a bare head | 514 | | | 635 | 10,931 |
| Update | 841 | | | 656 | 8,498 |
| Import, one label | 408 | | | | |

The replica had 362 MB on disk and a peak RSS of 782 MB. On two commits shortly before, on a busy
machine, the first row was 124 against 48 µs with 8,223 bytes, and 87 against 40 µs with 6,876 bytes.
The bytes vary because the frontier changes every second. The target of 2.5 times the bare handler
is for 4 million labels, which we did not run here.

## What the aimed run found on the way

- **37% of updates failed within about a second**, though an update has 15 s of patience. The reads
  that it makes to find the successor had a lookup's 750 ms. Fixed in 34de33d.
- **Two values were applied twice** among 203,000 updates, at 690b9da on an overloaded machine. The
  independent checker saw it and the ledger did not. We had not kept the history, so the cause is by
  reading: a hedged update lost to its own twin, was reported as a conflict, and was sent again.
  The simulation had just found the same thing, and 5287bc0 fixed it. It did not recur in B.
  A run that breaks a promise now keeps its history.
- **The generator managed a sixth of the updates** while the servers were answering promptly. A dump
  showed 8,800 goroutines queued on the mutex under which it signed tokens. Fixed in 849fa0d.
