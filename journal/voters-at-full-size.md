# The voters, once lookups had left them

## The problem

With [lookup servers](lookup-servers.md) the voters keep 54 of 128 cores: three cells of nine machines, each with 2 cores and 8 GiB, and each
holding a ninth of both logs. At full size lookups were then fine, with a p99 of 12 to 15 ms, but updates had a p99 of 4 to 9 s, and the move
slowed from 33,000 labels a second to about 22,000. With no load the same voters moved 40,000 a second, which was the limit set.

## Where a voter's time goes

A typical voter, half way through the move, at fd34b9f:

| | Cores |
| --- | ---: |
| Owners catching up before they update, in both logs | 0.27 |
| The machine's network tunnels, mostly for those owners' calls to peers | 0.3 |
| Applying epochs | 0.11 |
| The move's scans, VRF and writes | 0.07 |
| Everything else, merges included | 0.25 |

So the move itself had become cheap, and the largest cost was one that we had never looked at. Before a device writes, it proves each version that it
missed, at that version's own entry. Those are random reads of the past. The tree's nodes were only half in the page cache, and
the old replica took 3,200 page faults a second from disk. The busiest voters had no idle time, and a head needs every voter of two cells.

## What we tried

These are single runs on one cluster whose state kept changing, so only large differences mean anything.

| Step | Result |
| --- | --- |
| Six threads on the two cores, to overlap the faults | Worse: 12,000 labels a second. The disk answers in 60 µs, so a fault costs mostly processor time. |
| Halve bulk work's turns while an epoch is applied, and batch calls to peers for longer (1ed7330) | The next run collapsed. Heads were 20 s old, and lookups were refused. |
| Give owners' catching up a lane of its own, served in turns and never repeated in another cell (3d6c774) | Heads stayed fresh and no lookup was lost, but only 3% of updates were saved. Kept. |
| Also bound the owners' queries under way (d155210, removed in f605129) | No update more. Answering the retries took a third of the replica's time. |
| Let an owner's query wait 5 s for its turn, not 400 ms | It ended the storms of 1,400 retries a second on one range's three holders. But a fresh cluster of 128 cores still lost 40% of its updates while moving 10,000 labels a second. Kept. |
| Two turns in place of one while an epoch is applied | Inconclusive, and not kept. The drill ended before the move was resumed. |
| Three cores for each voter | The move held its limit to the end, and 466 of 3.3 million updates were missed. |
| Lock the tree's nodes in memory | Not built. With the other parts that owners read, they need more memory than the machine has. |

The collapse had a plain cause. Owners' reads went in the lane of syncs, whose calls a peer serves at once, outside the scheduler, and which a caller
gives up on after 300 ms. A backlog was therefore tried again in all three cells, and its hundreds of tasks starved the one that applies epochs. Halving the
turns could not help, since this work took none.

We had first blamed our own change for that collapse. More likely the demand had grown. Each drill sets its devices up anew, so it must
first catch up on every version that earlier drills wrote, and by then there had been five. We did not isolate this.

## What is still wrong

An update takes several round trips. When owners ask for more than the voters can give, every trip is slow, nearly every update runs out of
time on the way, and the work done for it is lost. Updates should be admitted whole, or the cheap ones first, and they are not. The move does not give way
to them either. A fresh cluster of 128 cores reached that point in three minutes: see [the figures](figures-of-0.3.0.md#the-move-on-128-cores).

Serving owners in turns may have cost capacity. Before it, a cluster with the same voters saved nine updates in ten while moving 12,000 to 25,000 labels a second. After it, the busiest
voters' turns were full while others were 40% idle. The two ran on different hosts, so we cannot say. We kept the turns because without them an overload stops the heads too.

The same voters limit the wave. The next design should take reads of the recent past off them, as lookups were taken off: a lookup server has every leaf with
its entry, so it could derive any entry's paths with no disk and no peer, given the upper hashes.

## The wave on these voters

On one machine a sleeper had cost the servers under 4 ms, and we expected about that at full size. These are single runs at f605129.

| Cluster | Load beside the wave | Sleepers | Closed in | Servers' ms each |
| --- | --- | ---: | --- | ---: |
| 138 cores, after several drills | All of it | 72,000 | None after 110 s, when we stopped it | |
| The same | A tenth of the lookups, and a hundredth of the updates | 48,000 | 29 s | 16 |
| 169 cores, after one move | All of it | 48,000 | 51 s | 18 |

In the first run owners' catching up already filled the voters' turns, and each batch took 7 s. In the second, a lookup server spent about 1.2 ms on a closing
request and had cores to spare, while a voter was 89% busy. More of its profiled time went to the new log than to the old: we had moved the old log's closing
off the voters, and left the new log's monitoring on them. We never ran 2 million, because preparing them also reads the past, at 600 to 1,600 sleepers a second.
