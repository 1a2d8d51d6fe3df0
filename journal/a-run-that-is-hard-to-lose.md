# A run on many machines that is hard to lose

## The problem

One run of the whole story at full size took 62 minutes and 394 core-hours. It collapsed near the end of the move, and the tools then lost much of what it could have shown.

- It was stopped, so it checked no label. It still reported a `wave_closed_s` of 120.9, though only 9,154 of two million sleepers had closed.
- Each of its 28 reports was 33 MB, and had to be cut down before it could be collected.
- Each step had to be started from outside, while every machine waited.

## One script

`deploy/fleet/run.sh` fixes the steps, and each machine runs its own copy. Between steps the machines wait at a barrier on the first generator.

| How to wait | Verdict |
| --- | --- |
| Fixed times | Making devices takes about nine minutes. A margin is paid for on every core, and a short one loses the run. |
| Labels in the directory, as shards use during a drill | There is no directory before the build, and a collapsed one does not answer. |
| One machine tells the others what to run | That is a remote shell, with keys that follow from a published seed. |
| A server that counts arrivals, which the machines poll | Chosen. A repeated arrival changes nothing, so a lost reply or a late server needs no further rule. |

Only the last was built. Once the load has begun, the barrier waits only for generators, since a fault may take any server's machine.
It also compares a digest of each machine's spec and flags. Otherwise `--seed $RANDOM` would give each shard its own seed, which `merge` would refuse an hour later.

The path for separate machines needed no change for [reserved heads](reserving-heads.md). A build counts as the creation of the log, and `machine start` already vouches when the witnesses agree.
We ran `small.toml` on ten network namespaces, with 8,000 accounts, on five cores of a crowded machine.

| Run | Result |
| --- | --- |
| In the move, the old leader's machine was killed with a witness of each log. Then every server was killed at once. | `machine start` had all ready after 22 s. No violation, 8,262 labels checked, and all 200 sleepers closed. |
| Both shards were stopped in the move. | 8,087 labels checked, no time for the move or the wave, and the script went on to its end. |
| One machine had another seed. | All ten ended before the build, and named it. |

## Smaller reports

The aim was 20 MB for all shards together. That is 270 bytes for each second of each shard, and one second's histograms have over a thousand buckets in use. We found no exact encoding that comes near.
We considered coarse buckets for each second, with fine ones for each half minute. That could understate the p99 of a fault's period or of the worst ten seconds, which are both targets.

So the shards hand their reports to the first generator, which merges them, and only the merged report need be collected. Its size hardly depends on the number of shards.
It keeps every bucket of every second, so faults' periods can be given later. It also keeps each shard's summary, because one late generator once had nearly all of a run's misses.

| A run of 44 minutes | One shard | To collect |
| --- | --- | --- |
| JSON objects, in the real run | 33 MB | 924 MB |
| The same, compressed | 5.7 MB | 160 MB |
| Packed, on generated waits (`BenchmarkReportOf44Minutes`) | 5.1 MB | 143 MB |
| Packed and merged, likewise | | 10.9 MB |

So packing gains about what compressing the file would, and merging gains the rest. Writing each count as a difference took the merged report from about 14 MB to 10.9. We had guessed 7.

## How many versions a daily device has missed

The customer's 3,000 updates a second are 6.48 versions a day for each account. The generated past has five versions for each account in 18 months, or 0.009 a day.
A drill adds 0.27 for each hour that it runs. So even at the end of a full run, the mean device has missed about a thirtieth of what a real one would have.
The report now gives both figures. **Monitoring is still much cheaper in a drill than it would be for the customer.** Closing that gap needs a last day of the past at the real rate, which is 259 million more versions.

## Not built: starting with most labels moved

The move takes 35 of a run's 62 minutes, and what failed came at its end. This design would skip most of it. None of it has been tried.

1. A spec gains `moved`, a share of the ranks, and `moving_for`, some weeks. A label whose rank is below that share is copied at a time in proportion to its rank. Its tombstone follows two seconds later.
2. Both logs' timelines follow from the spec. So a tombstone's `CopiedBy` is `EntryAt(copy time).Size()` in the new log, and neither build needs anything from the other.
3. One pure function splits an account's history. The old log gets the versions before the copy, and the tombstone. The new log gets the last of those as version 0, and then the later ones.
4. `past.Build` takes a log's index, and a version gains a kind, so that copies and tombstones are drafted as a mover's are. The mirror needs replicas of the new log too.
5. The old log's last header carries the successor, with all three marks at that rank. Its sequencers start from `state.Resume`, which already gives a paused move, and the drill already resumes one.
6. `load.prior`, `dormant.Judge` and `checkPast` assume that the whole past is in the old log. They must use the function of step 3. Devices must be made at a moment of both logs, as readers' heads already are.

The test is that of `past/live_test.go`: a live pair of logs that is given the same writes must reach the same roots. Step 6 is the largest, and a mistake there would weaken every check.

Hurrying a live move with no load, as the scale model does, is far simpler. But it would still take 17 minutes at the default limit of 40,000 labels a second, and it leaves a new log that is only minutes old.
