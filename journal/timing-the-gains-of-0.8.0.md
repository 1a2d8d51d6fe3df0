# Timing the gains of 0.8.0

Most changes were first timed on a crowded machine, and some only against their parents. Do their gains repeat against a753aa65, which is 0.7.0?

| Change | Its own entry says | Against 0.7.0 |
| --- | --- | --- |
| [Fewer rounds for the fence](fewer-rounds-for-the-fence.md) | 56% fewer calls from eight servers up | 55% fewer, and the old voters take 38% less time. **The median wait is 0.3 to 1.3 ms longer.** |
| [The server sets the pace](the-server-sets-the-pace.md) | 38% fewer packets at a busy server | The same. **Its lookups wait 2.5 to 7 ms longer at the median.** |
| [A mirrored leaf](what-a-mirrored-leaf-costs.md) | About a tenth less | 5 to 11% less |
| [A search on a guarded disk](asking-the-kernel-less.md) | 13% less | About 22% less |
| A cached search | 3% more | Usually the same. **It was 11 to 16% more in one round of six,** and so was its first pass in another. |
| [The generator's table](voters-on-21-machines.md) | 6 and 7% off a proof with AVX2 | 6 and 7% |
| A large epoch on two cores | A third sooner | **A fifth,** in another benchmark |
| Larger pieces | Fewer calls | **No fewer packets in all,** and no quicker move |
| [Old waits steer no bulk calls](what-held-the-wave.md) | Every server works | The same, in the model |
| A cheaper batch | 7 to 13% in a replay | **Not seen in a whole wave** |
| [Lookups stay in their region](bugs/lookups-left-their-region-at-rest.md) | None leaves | None leaves |

**We did not time these.** The machine has no AVX-512, which leaves out the hash's sixteen lanes, the sums that do not multiply, and the table in that code. The search in a shortage needs a task that evicts pages, which the benchmark lacks.
The prepared write's allocations and the view that reads no clock are each 1% or less. The fence's rest, its single wake and its unread record ran only together. The edge's near stand-in (4b745e6f) did not apply to 0.7.0.

## The method

A virtual machine with 32 AMD EPYC cores ran nothing else, though its host had other tenants. Figures are in the order of their runs, and no drill had a violation. None missed an operation, leaving aside the drills across regions, whose misses we did not read.

For one change, we put only its commits onto a753aa65, and resolved conflicts by hand. Commit aa3c4db9 has the patches in `journal/timing`, with `run.sh`, which has the flags of the first batch of runs.

    journal/timing/run.sh build FOLDER_OF_A753AA65
    journal/timing/run.sh stores
    journal/timing/run.sh drills

That batch ran several comparisons at once, on separate cores, which made waits noisy. A second, lighter one repeated some and added two drills. Rivals took turns on the same cores or ran side by side, and changed places for the second of three rounds.

## The sum

These compare a753aa65 with 516c7120, alternately. The drill had 26 cores, and the bench the other six.

    keyferry-fleet drill wave --scale 0.004 --check-share 0.1 --monitor-turn 1m --seed 100800012
    keyferry-fleet bench all --labels 200000 --requests 24000 --seed 100800011

**The host disturbed these runs, and those of 0.7.0 more.** The machine's processors waited for it for 301, 27 and 123 s in those, and 75, 97 and 1 s in the others. The servers' time rises with that wait in both, so we claim no gain in it.
The lookups' waits did fall: the worst run now is better than the best of 0.7.0, which was less disturbed.

| The drill | 0.7.0 | 516c7120 | Ratio of medians |
| --- | --- | --- | ---: |
| Servers' time in all, s | 348, 267, 291 | 270, 277, 228 | 0.93 |
| Lookup p50, ms | 5.5, 4.3, 4.8 | 3.4, 3.6, 2.9 | 0.71 |
| Lookup p99, ms | 23.0, 14.6, 16.6 | 13.1, 14.2, 10.9 | 0.78 |
| Bytes for a lookup | 3,078, 3,153, 3,124 | 3,232, 3,217, 3,194 | 1.03 |
| Update p99, s | 1.80, 1.80, 1.77 | 1.75, 1.70, 1.77 | 0.97 |
| Sync p99, ms | 287, 178, 211 | 176, 180, 158 | 0.83 |
| Every sleeper has closed, s | 6.5, 3.4, 4.6 | 3.5, 3.5, 3.5 | 0.75 |
| Servers' time for a sleeper, ms | 4.6, 2.6, 3.0 | 3.0, 2.8, 2.6 | 0.96 |
| Bytes for a sleeper, kB | 44, 44, 47 | 44, 47, 44 | 1.00 |
| Lookup p50 before the move, ms | 3.5, 2.7, 2.9 | 2.5, 3.2, 2.4 | 0.87 |
| Lookup p50 in it, ms | 6.7, 5.1, 5.6 | 3.9, 4.2, 3.3 | 0.70 |
| `Monitor` p99, ms | 73, 48, 77 | 58, 85, 55 | 0.80 |
| The edge's time for a lookup, µs | 378, 293, 314 | 286, 319, 244 | 0.91 |

In earlier runs 0.6.1 had [2.6 and 9.7 ms](figures-of-0.7.0.md), and the one undisturbed run here has 2.9 and 10.9. So most of that regression has gone, but perhaps not all. We did not run 0.6.1 again.

| Servers' time in the bench, µs | 0.7.0 | 516c7120 | Ratio of medians |
| --- | --- | --- | ---: |
| Lookup, 1 version | 118, 102, 111 | 70, 111, 79 | 0.71 |
| Lookup, 16 versions | 179, 107, 219 | 122, 135, 83 | 0.68 |
| Lookup, 1,000 versions | 174, 104, 123 | 124, 155, 82 | 1.01 |
| Lookup, absent | 350, 360, 344 | 378, 371, 358 | 1.06 |
| The client's whole lookup, on an open connection | 132, 117, 122 | 125, 124, 116 | 1.01 |
| The same with a new token | 290, 235, 278 | 267, 286, 212 | 0.96 |
| The same on a new connection | 913, 696, 785 | 740, 814, 655 | 0.94 |
| The same on a resumed connection | 788, 623, 717 | 708, 761, 543 | 0.99 |
| A session of 3 lookups, resumed | 1,034, 915, 1,087 | 1,072, 1,180, 816 | 1.04 |
| Sync of 500, 450 absent | 95,800, 76,400, 80,800 | 67,700, 85,700, 55,400 | 0.84 |
| Monitoring after two weeks, with 10 contacts | 1,659, 1,722, 1,651 | 1,516, 1,649, 1,180 | 0.91 |
| Daily monitoring after a move, with 100 contacts | 4,794, 3,620, 4,809 | 4,876, 4,476, 3,294 | 0.93 |
| Consistency from a bare head | 143, 98, 125 | 122, 126, 91 | 0.97 |
| Update | 1,068, 776, 811 | 818, 782, 645 | 0.96 |
| Import of a label | 374, 278, 311 | 291, 296, 207 | 0.94 |
| A bare reply as long as the first row's | 30, 22, 27 | 16, 26, 22 | 0.81 |
| The same for the second row | 40, 28, 50 | 29, 32, 20 | 0.73 |

The bare replies fell too, so the bench's gains are probably the host's. **Two figures were worse in every pair, and we have not traced them:** a lookup's bytes by 2 to 5%, and an absent label's time by 3 to 8%.

## The fence

    keyferry-fleet drill move --scale 0.0002 --move-rate 400 --replicas 1 --partition-bits 4 --calm 1s --monitors 0 --syncs 0 --lookup-servers 8 --lookups 6000

Every build counted the calls that its voters took. The last two rows have three servers and 3,000 lookups a second. Cores and waits are those in the move.

| | Calls in a run | Old voters' cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 0.7.0 | 103,851, 98,172, 101,601 | 0.80, 0.80, 0.73 | 5.0, 5.2, 3.9 | 24, 23, 17 |
| The quickest majority (11c4528a) | 62,697, 69,522, 71,799 | 0.61, 0.61, 0.61 | 6.9, 4.4, 4.3 | 72, 19, 18 |
| All the fence's changes | 45,740, 45,657, 46,601 | 0.51, 0.50, 0.49 | 6.3, 5.5, 5.2 | 46, 21, 18 |
| 0.7.0, with three servers | 38,247, 37,128, 40,683 | 0.40, 0.38, 0.39 | 6.5, 5.4, 5.7 | 45, 39, 29 |
| All, with three | 31,209, 35,961, 39,047 | 0.38, 0.38, 0.37 | 9.1, 5.0, 4.7 | 150, 39, 24 |

The host disturbed the first round most, and every build that asks two voters had a far worse p99 in it. That fits the entry's warning that the third voter no longer covers a stall. One round cannot show it.

## The pace

    go test ./internal/transport/gateway -run xxx -bench 'PipelinePackets/rate=400$/busy=(5|60)' -benchtime 64000x

| Server | Packets a search | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 0.7.0, which gives no advice | 0.84, 0.83, 0.83, 0.83, 0.83 | 5.8, 5.7, 6.1, 5.7, 5.7 | 16.0, 15.5, 25.7, 15.0, 15.5 |
| 60% busy | 0.52, 0.52, 0.52 | 8.3, 8.2, 8.3 | 22.5, 22.2, 22.3 |
| 5% busy | 1.54, 1.17, 1.55 | 3.3, 6.4, 3.3 | 11.9, 67.4, 11.9 |

A sixth run of 0.7.0 printed no figures, in the round that the host disturbed, and we did not keep its error.

    keyferry-fleet drill steady --program KEYFERRY --scale 0.0005 --heads 100000 --lookups 4000 --edges 8 --lookup-servers 1 --cores 1 \
        --cells 1 --replicas 1 --sequencers 1 --calm 12s --warm 3s --monitors 0 --syncs 0
    keyferry-fleet drill move --scale 0.0005 --heads 100000 --lookups 800 --move-rate 1200 --calm 8s --monitors 0 --syncs 0

The first drill has the generator and edges of aa3c4db9 in both columns, since 0.7.0 has no `--edges`. The second had only four cores for its whole cluster.

| | 0.7.0 | With the pace |
| --- | --- | --- |
| A busy server: segments, in thousands | 142, 127, 139 | 45, 64, 46 |
| All servers' time, s | 6.6, 7.1, 6.5 | 5.5, 4.8, 5.2 |
| The edges' µs a lookup | 125, 125, 116 | 94, 87, 85 |
| p50, ms | 1.1, 1.5, 1.1 | 8.0, 6.6, 7.7 |
| p99, ms | 11.0, 14.7, 6.1 | 22.3, 14.7, 22.3 |
| The small move: p50 before it, ms | 2.3, 2.1, 2.1 | 2.0, 1.8, 1.8 |
| p50 in it, ms | 6.5, 7.9, 5.4 | 6.2, 5.2, 4.8 |
| p99 in it, ms | 113, 256, 71 | 229, 94, 67 |

## A mirrored leaf

The commands are [the entry's](what-a-mirrored-leaf-costs.md), with both folders on tmpfs. The five programs ran side by side.

| µs a leaf | Old log | New log |
| --- | --- | --- |
| 0.7.0 | 19.3, 19.7, 16.4 | 12.3, 14.3, 11.8 |
| Values go up without being read back (4ee0ece2) | 18.0, 19.2, 16.0 | 12.5, 14.1, 11.5 |
| That, and pages planned from their buckets (a334b6a1) | 17.7, 18.6, 15.3 | 11.5, 13.1, 10.9 |
| Only the sweep's change (3636c3c7) | 19.0, 19.9, 16.3 | 12.1, 14.0, 11.3 |
| All | 17.7, 17.9, 14.7 | 11.7, 13.1, 10.6 |

## A search

    go test ./internal/store/paged -run xxx -bench 'FullSize/old/(warm|edge|phone|guarded)' -benchtime 250000x -shards 256 -guard

Two programs of each build ran side by side in each round. The change is the eight commits from d1d9d3c4 to 9a29eb9d that concern `host` and the tree's reader. The lighter batch ran 400,000 searches. `warm` is the first pass of `edge`.

| µs a search | 0.7.0 | With the change |
| --- | --- | --- |
| `guarded` | 54.5, 54.5, 58.5, 58.9, 51.3, 51.3 | 42.3, 43.7, 48.0, 44.7, 38.1, 38.6 |
| `phone` | 47.5, 51.5, 60.6, 61.3, 47.8, 47.0 | 48.8, 49.1, 61.5, 60.4, 48.4, 49.5 |
| `edge` | 31.8, 33.1, 36.6, 37.5, 29.9, 29.6 | 31.5, 33.5, 41.8, 41.7, 29.7, 31.1 |
| `edge`, in the lighter batch | 30.5, 29.9, 31.6, 31.8, 30.1, 30.6 | 30.1, 30.7, 31.5, 31.3, 29.4, 31.1 |
| `warm` | 39.5, 38.8, 41.8, 41.5, 33.1, 34.0 | 39.0, 40.5, 43.1, 44.0, 33.2, 32.9 |
| `warm`, in the lighter batch | 36.6, 34.3, 32.6, 32.1, 31.5, 33.0 | 36.8, 34.1, 36.6, 37.1, 32.2, 33.5 |

## The voters

    go test ./kt/vrf/internal/lanes -run xxx -bench Prove -benchtime 0.6s
    go test ./internal/store -run xxx -bench ColdEpochs -benchtime 1x -partitions 8 -versions 781000 -spare 1
    keyferry-fleet drill move --scale 0.003 --cells 1 --replicas 7 --cores 2 --movers 3 --move-rate 40000 --lookups 20 --updates 20 --calm 1s --monitors 0 --syncs 0

| | 0.7.0 | With the change |
| --- | --- | --- |
| The table (7ac1fae5): Ed25519, µs | 52, 52, 52, 52, 60, 54, 53, 52, 52 | 49, 49, 51, 50, 49, 51, 49, 50, 49 |
| P-256, µs | 82, 82, 82, 81, 86, 84, 82, 84, 82 | 76, 76, 77, 76, 76, 78, 75, 75, 77 |
| Ed25519, beside other benchmarks | 63, 66, 70, 66, 66, 86, 68, 67, 83 | 64, 67, 65, 74, 61, 88, 67, 73, 81 |
| P-256, likewise | 98, 103, 101, 108, 102, 137, 104, 98, 119 | 117, 95, 107, 90, 93, 100, 112, 106, 117 |
| Two cores (f1420412): a cold epoch, ms | 37, 43, 43, 48, 39, 37 | 33, 44, 28, 28, 32, 32 |
| Larger pieces (b137b9a0): segments, in thousands | 216, 272, 260 | 228, 255, 261 |
| Servers' time, s | 101, 128, 115 | 100, 111, 111 |
| The move, s | 17.8, 27.3, 26.3 | 17.4, 26.8, 27.3 |

The table's gain showed only while nothing else ran. We did not count the pieces' calls, and the segments are those of the whole drill.

## The wave

In `TestTheWaitsOfLongAgoKeepNoServerFromBulkCalls`, the six servers of 0.7.0 work for 56% of the time, and with 31a41960 for over 99%. It keeps simulated time, so all three runs were alike. No drill here shows that gain.

    keyferry-fleet drill wave --scale 0.001 --unshared --replicas 1 --sleepers 12000 --move-rate 10000 --lookups 20 --updates 1 --calm 1s --monitors 0 --syncs 0

| | 0.7.0 | With the cheaper batch |
| --- | --- | --- |
| Every sleeper has closed, s | 10.3, 11.3, 8.8 | 10.9, 9.3, 9.3 |
| The new log's lookup servers in the wave, s | 9.7, 11.0, 9.4 | 10.9, 8.1, 8.5 |
| The old log's, s | 25.9, 26.4, 22.4 | 25.0, 22.5, 24.6 |

These runs differ by more than the gain that was claimed, so they do not refute it.

## Regions

    keyferry-fleet drill regions --scale 0.0002 --lookups 200 --outage 3s --calm 20s --sleepers 20 --monitors 0 --syncs 0

The three builds ran side by side, on nine cores each.

| At rest, % | Lookups that took a round trip | Searches sent abroad |
| --- | --- | --- |
| 0.7.0 | 0.30, 0.06, 0.25 | 0.81, 0.42, 0.79 |
| With the drill's lease of 6 s (8769ef85) | 0, 0, 0 | 0.05, 0.02, 0 |
| And the phone's hedge (b616b778) | 0, 0, 0 | 0, 0, 0 |

So on a quiet machine most of both figures came from the drill's lease, which is no change to the product.
