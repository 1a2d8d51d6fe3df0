# The tail: what a lookup waited behind

Three tails were left open by [the order of work](order-of-work.md) and [the feed](spreading-the-feed.md). Most of them had one cause. Go looks at the
network only when a processor is idle, or every 10 ms, and the gate lets about ten lookups a core through for each look. So any long step caps the rate of lookups.

Every figure is a single run on a shared machine of 32 cores, with a load average of 30 to 190. A node of one core often got half of one.
Runs in one table ran at the same time, and only those can be compared. None shows that a target is met.

## A lease under a full-rate move

We suspected a sync, or a connection shared with the feed. Each method has its own connection, and Raft never waits for the disk. Timers in the leader showed two other causes.

- **The end of an epoch encoded it**, inside the task that applies commands, and a lease waits for that task. Now writes are encoded as they are admitted.
- **The round of heartbeats waited behind the feed.** All pulls are answered in one instant, and each was copied twice and encrypted without a pause.
  Now the copy and the TLS write yield every 256 KiB, and the second copy is gone.

`BenchmarkFullSize`, with two cores a sequencer, before and after 222561a:

| | End of an epoch, median | Round of heartbeats, p99 | Wait for the apply, p99 | Lease at a lookup server, p99 | Leader's cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 47 ms | 104 ms | 60 ms | 103 ms | 0.56 |
| After | 1.5 | 27 | 13 | 42 | 0.62 |

At a load average of 130 the lease's p99 was 707 ms before, 245 with the first change and 205 with both.

What a lease waits for is unchanged, so P3's argument is too. A lease could skip the batches of writes that are committed but not applied, since they change nothing that it
reports. That would save 13 ms at most, and we left it. Only 2 to 3% of lookups ask for a lease, so their p99 depends on the typical lease: nine rounds in ten took under 7.5 ms.

## Owners who return

`drill owners` (a97a05d) brings back owners who were away for 2 to 8 weeks. Each saves an update, and then monitors. We ran it with

```sh
keyferry-fleet drill owners --scale 0.002 --cores 1 --replicas 1 --lookup-servers 2 \
  --lookups 2000 --updates 100 --move-rate 2000 --check-share 0.02 --monitor-turn 30s
```

Its first run missed 10,965 lookups, against 35,360 with 0.3.0's servers. The lookup servers' metrics put nearly all of a search's time in the gate's queue. We changed three things.

1. **Bulk work stands back until no lookup waits** (ec3913b), and keeps a quarter of the time. It used to yield once, for one round, after a step of any length.
   On a simulated core with steps of 4 ms and 6,000 lookups a second, the longest wait went from 455 ms to 5. We took that for the whole answer, but the drill barely changed:
   15% of searches took over 100 ms before, and 14% after.
2. **The search that ends an update is an owner's work** (96c27e7). One head ends all the updates of its epoch. Their searches stood in the lookups' queue at once, or skipped
   the gate if the head had come first. With 600 owners a second, searches over 100 ms went from 15% to 10%.
3. **A lookup server yields every 2 ms while it applies an epoch** (b8cd2a3), which took 74 ms of each second. Searches over 25 ms went from 17% to 13% on the old log,
   and from 0.96% to 0.01% on the new one, which had little but the move to do. Heads were 66 ms older at p99. A yield at every partition would, on paper, cost a busy server up to a second an epoch.

With and without all three, at 600 owners a second and the same processor time, the old log's lookup servers refused 4,561 and 24,320 searches in 12 s. They had half a core each.

The whole crowd of 1,000 a second for 10 s:

| Servers | Lookups missed | Their p99, in two windows of 10 s | Searches over 250 ms, at the server | Updates missed | Their p99 in those windows | Last owner done after | Monitoring missed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.3.0 | 9,627 | 1,425 and 1,933 ms | 33% | 0 | 4.6 and 5.8 s | 24 s | 0 |
| b8cd2a3 | 0 | 184 and 324 ms | 2% | 0 | 3.7 and 6.2 s | 79 s | 0 |

Nothing was left half done, and lookups were back at a p99 of 12 ms by themselves. Two syncs were missed. But a p99 of 324 ms is far from 25, and the generator's own lag of 77 ms explains only part.
The servers were full: checking new tokens took 9 to 14% of one, and on a pipeline that is done before the gate.

Monitoring ends later, with a p99 of 49 s against 11. It gives way, and two lookup servers now do what three voters did. All but a few owners had finished within a minute, and we did not find out what held those few.
The move kept its 2,000 labels a second. Its work is on the voters, and the crowd's mostly on the lookup servers.

A wave's first seconds have the same handshakes, new tokens and long steps, so the first and third changes should shorten them. We did not run a wave again.

## After a burst of connections

Seven runs of `bench overload burst`, from 2 s after the burst:

| Connections a second | 813 | 1,028 | 1,180 | 1,363 | 1,387 | 1,538 | 1,559 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| p99 before, ms | 43 | 15 | 19 | 3.5 | 12 | 16 | 5.9 |
| p99 after | 16 | 24 | 680 | 18 | 67 | 262 | 17 |
| Missed | 0 | 0 | 17% | 0 | 0.4% | 14% | 0.6% |

In two runs we noted when the slow calls began. In one, all were in the first 0.4 s. In the other they thinned out over 2.7 s. So this tail is the end of the burst, and not a lasting state.
A backlog drains by the quarter of the core that is spare, less the hedges. The bench measures capacity once, so a busy machine can take that quarter away. That is our guess for the two bad runs.
We changed nothing, and recovery within 2 s has been shown only for the median.
