# What a moved label costs

## The problem

The aim was to halve the processor time of a moved label, over all roles. **It is missed.** The stores take about 5% less, and we have no figure for the whole.

## Where it goes at full size

These are from each machine's counters in [the third run](a-clean-run-at-full-size.md), over 30 s at about 38,000 labels a second, less their use before the move. The hosts were busy, and stolen time is left out.

| Role | µs a label | Work for each label |
| --- | ---: | --- |
| 14 old lookup servers | 400 | Each applies the tombstone's leaf, and sweeps it. This includes the lookups that a move makes dearer. |
| New voters | 300 | Two Ed25519 proofs on one cell, one path, and a write in each of three stores. Users' updates begin to come here too. |
| Old voters | 180 | 1.39 P-256 proofs on one cell, two scans, and a write in each of three stores |
| The voters' tunnels | 70 | |
| Movers | 50 | One proof checked, and one path |
| The old log's sequencers, and their machines' tunnels | 30 | About 450 bytes through Raft, and to each cell and holder |

We did not separate the new log's sequencers and lookup servers. The largest part is that every lookup server applies every leaf, which only a tier with no mirror removes.

**Our first guess was that cells repeat the proofs. They do not.** One cell makes each proof once, and the others store it. On one Intel machine, proofs were 277 µs of a label's 718, and no other part was over a tenth.

| Idea | Why not |
| --- | --- |
| Make the ladder's proofs when a lookup first needs them | A move's lookups meet most labels, and a lone proof costs three to four times as much as one in a batch. |
| Other arithmetic for Intel, where a proof takes 51 or 72 µs against Zen 5's 15 or 29 | We suspected a false dependency in its 64-bit multiplication. A product and its sum took 1.1 ns, where the ports allow 0.9. All in floating point it would gain a fifth by count, on Intel alone. |
| A table of the generator with no doublings | It is 5 to 7% of a proof by count. |
| Have the mover check no proof | That check is what keeps a copy from lying where no phone will look. |

## What changed

These are single pairs, side by side on a busy Intel machine.

| Change | Before | After | Method |
| --- | ---: | ---: | --- |
| Garbage of hashing a full shard's history, in a scrub or a split (86c3d4b0) | 1,289 MB | 275 MB | `BenchmarkOldLog/verify`. Its time fell from 15.8 to 15.1 s. |
| A label reaches a new voter's store, in each third of a move (86c3d4b0) | 39, 44, 44 µs | 38, 42, 42 µs | `BenchmarkArrival -budget 18` |
| A lookup server applies and sweeps a leaf (86c3d4b0) | 17.4 µs | 16.8 µs | `BenchmarkFullSize/old/apply`, which is within its noise |
| A restart after 468,000 writes, under a large budget (63714085) | 11.1 s | 3.6 s | `BenchmarkReplica -partitions 3 -budget 400`. A write then costs 1,464 bytes of disk and not 492, and the same processor time. |

The scrub was a surprise. On one of three sampled voters it kept half a core for the whole sample, since its last steps joined hundreds of thousands of values each, and a rest is at most 0.1 s. Its steps are now of 512 values.
A restarted voter had taken 81 s to open. We infer that it was applying its journal again.

### The sequencers' window

A sequencer remembered the last 16 epochs' labels in one map. That was 13% of its time at full size. Half of it was spent forgetting an epoch just as another ended, which we calculate to delay each head by 55 ms at 38,000 labels a second.
It now keeps one set for each epoch (c256f464). We have not timed the result.

This is the check that makes an update a compare-and-set, so the verdicts must not change, least of all among sequencers of two releases. The map gave a conflict if the label's last remembered epoch was the open one, or one that the checked head lacked.
The last epoch is such an epoch exactly if any remembered epoch of the label is, and `writtenSince` looks in just those epochs' sets. The sets come and go with the lists that a snapshot stores, whose format is unchanged.
`TestAWriteConflictsExactlyIfItsCheckMissedARememberedWrite` compares 20,000 verdicts with the old rule, across restores.

## A cold voter waits for its disk, a partition at a time

At a quarter of the size, with voters of one core and little free memory, the old log's heads took 1.2 s and the move sank to half of its limit. Yet applying epochs took only a twelfth of a voter's core.
Processor profiles could not show why. Profiles of goroutines did: of eleven that caught such a voter applying, seven were waiting for a page and two were asking for one. Each of 85 partitions asked for its fronts and waited, and then for its leaves.
After each wait the epoch also had to get the core back from the move's proofs, since a voter applies epochs outside its scheduler.

| Change | By itself |
| --- | --- |
| While the cache is missing pages, ask the disk for the whole epoch before applying any of it | `BenchmarkColdEpochs -partitions 85 -versions 20000` waits 6 times in an epoch and not 177, and takes 12 ms and not 38. With 32 partitions on one busy core it took 42 to 51 ms against 38 to 42, since the second asking is not free. |
| A precomputation waits for up to a second while its replica applies an epoch | No gain in four pairs of drills, whose epochs were warm and short. It is kept on the argument above. [A review](a-review-of-the-voters-stores.md#giving-way-got-in-the-way) changed how it waits. |

**We first took both back** (488dac5b, fe3fa518), since the test machine's disk answers too quickly to show a gain in time. We should have counted the waits. Neither has yet run on separate machines.
