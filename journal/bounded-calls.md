# Bounded calls, and one routing loop

## The problem

Release 0.5.0 collapsed at full size with no fault. Owners who had each missed a few versions made the lookup servers fetch
earlier values from the replicas of one range. Those replicas spent their time refusing, and they also vote, so heads stopped.
On the calling side there were three links:

1. Only a lookup server's memory bounded its calls to a replica, at over 2,000.
2. A refusal for load was taken to the next cell, so all cells of a range went together.
3. A batch fetched one excerpt for each missed version, and not one for the label.

A bound had nowhere to go. A read could leave a server in eleven ways, two of which had limits of their own, and
"ask one of several nodes" was written five times. So we first made one loop and one scatter.
[The router's notes](../internal/serve/route/README.md) describe the result.

## What each fix gains by itself

One log has 4 lookup servers and 3 cells of 2 ranges. The first range's replicas share one processor with 26 busy loops. In 25 s,
7,500 owners of that range monitor, having each missed 8 versions, beside 150 updates and 200 lookups a second. Everything else has four
processors of a crowded machine. Each build but 0.5.0 has the new loop, with the other two fixes taken out, and 0.5.0's serving side.
The builds ran in turn, twice.

| Build | Updates' p99, s | Oldest head, s | Owners finished within 40 s | Most waiting |
| --- | ---: | ---: | ---: | ---: |
| 0.5.0 | 3.9, 5.9 | 1.9, 2.9 | 3,067, 2,064 | 4,942, 5,684 |
| Only the bound | 1.5, 1.5 | 1.3, 1.3 | 3,221, 5,059 | 5,643, 4,866 |
| Only the refusal that stands | 4.2, 1.5 | 3.1, 1.2 | 1,771, 7,500 | 6,094, 535 |
| Only one fetch for a batch | 1.3, 1.3 | 1.2, 1.2 | all | 32, 52 |
| All three | 1.3, 1.3 | 1.1, 1.2 | all | 52, 73 |

The bound protects heads and updates from a backlog, but does not shorten it. One fetch takes six sevenths of the calls away, so this
load no longer makes a backlog, though a larger one would. The refusal that stands shows no sure gain by itself: the run that tipped was as
bad as 0.5.0. We kept it, because with it a refused request takes a place in one cell and not in two.

We first ran twice the owners with 16 loops. That is too much for four processors, since 600 successful monitors a second keep them about 90% busy.
Whether a run tipped then depended on the machine's other work:

| Build | Updates' p99, s | Owners finished, of 15,000 | Lookups missed |
| --- | ---: | ---: | ---: |
| 0.5.0 | 4.0, 9.3 | 4,338, 4,096 | 29, 137 |
| Only the bound | 14.2, 14.8 | 9,847, 13,513 | 892, 1,330 |
| Only the refusal that stands | 17.1, 14.5 | 9,490, 10,905 | 2,972, 3,093 |
| Only one fetch | 1.2, 1.2 | all | 0, 0 |
| All three | 12.3, 16.7, 1.2 | 13,691, 14,300, all | 735, 2,319, 0 |

So there the new code was often worse for bystanders than 0.5.0. We take the cause to be the generator, which shares those processors with
the sequencers and verifies three times as many answers. It ran up to 2.7 s late. We have not shown that with a run on more processors.

With lookup servers of 256 MiB and a burst of 8,000 owners, 0.5.0's backlog was 10,800 and growing 45 s after the burst.
With all three fixes it was gone after 30 s. That is one run of each.

## Choices

**Fixed places, not adaptive ones.** A window that follows latency would need no numbers. But monitoring's waits differ a thousandfold, and the aim is
a load on voters that is known in advance. We did not build one. The price is that a distant replica gives few answers: 8 places at a round trip of 100 ms are 80 a second.

**The voters' budget is for each replica and class.** One pool for the whole server would let a jammed range, or monitoring, take every place.

**A slow or full lookup server keeps its reads.** In 0.5.0 a search went to a replica after 80 ms, so voters got load exactly when lookup servers had too much.
The limit is now 400 ms, and a hedge within the tier covers the wait. If a label's only other holder is paused, the first lookups wait that long.

**A loading server borrows a head.** It used to send a whole batch to one replica, so that all answers were at one head. It now asks any server to name a head, and
routes as usual. That changes nothing in P3: the question is marked `Current`, so each holder checks its own lease, as it does for any other part of a batch.

**A batch's queries fail singly.** One unreachable holder used to cost the phone the whole batch.

**Two holders of each label are enough.** In the model of `transport/peer`, 28 edges offer 70% of what the servers can do when well. These are p99s in ms:

| Servers | One of them is | 2 holders | 3 holders |
| ---: | --- | ---: | ---: |
| 6 | well | 11.0 | 11.1 |
| 6 | evenly at a third of its speed | 11.7 | 12.2 |
| 6 | stopped for 67 ms in each 100 | 11.3 | 11.8 |
| 3 | evenly at a third | 12.1 | 12.8 |
| 3 | stopped for 67 ms in each 100 | 65.3 | 66.8 |

We expected a third holder to help, and it does not. Each server shares partitions with all the others, so two already spread a slow server's load. In the last row the
two sound servers cannot carry the load, which no routing mends. A third holder would take half as much memory again for records. The model has no single busy label.
So the edge's choice stays as it was, and servers now use the same timer, budget and counts. The fleet's own balancer for sleepers went, without a new run of the wave.

**Servers hedge.** In the simulation, with one of three lookup servers stopping as above, the slowest of 1,000 lookups fell from 76 ms to 21. The p99 stayed at 12 ms.
We first copied the phone's rule of 60 ms before any sample, and the test caught a new server waiting that long. Servers start from 10 ms.
One run each of `drill overload --triggers slow-lookup` missed no lookup, but showed no gain: the p99 went from 16 ms to 26 in 0.5.0, and from 21 to 61 now, on a
crowded machine. That drill has three lookup servers, as in the last row above, and its edge sends each search to a holder, so servers hedge almost nothing.

## What it costs

Each pair ran in turn, on a crowded machine. The first row calls the router in one process, with cached proofs. The others are real clusters at 2,000 lookups a second, with their idle work included.

| One search | 0.5.0, µs | Now, µs |
| --- | --- | --- |
| Answered by the lookup server that got it | 5.9, 4.3, 4.7, 4.5 | 6.2, 4.8, 4.6, 3.9 |
| At four lookup servers, which pass half on | 558, 581, 537 | 615, 589, 527 |
| In cells of three, with no lookup server | 716, 780, 770 | 874, 804, 651 |

The first is unchanged within the noise, with two allocations in place of three, and 1,320 bytes in place of 965. Measured against the client's time in the same run, the second
costs about 3% more and the third about 6%. We have not profiled that. A hedge needs a task and a timer for each call, and a share takes a place.

## What is left

- A place is given back when its caller gives up, though the peer may still be working.
- A refused owner comes back within seconds, and each try costs a lookup server some work. A large backlog still keeps lookup servers busy.
- Finding a leader (`CallAny`) and the movers' choice of a cell stay apart, since only one node will do there.
- A result in a batch has no field for a refusal's reason, so `api.ReasonOf` still reads the fixed words there.
