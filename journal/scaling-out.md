# Scaling out

Follower cells already pulled from a tree, so a healthy log had nothing that grew with the fleet.
Nearly everything that did grow was a fallback. Each was sensible for one cell, and a stampede when
all cells took it at once, as they do when a leader dies. `internal/replica/README.md` has the design that
came of this. All real-process figures here are from one busy, shared machine of 32 cores.

## In the simulator

One log of 256 one-replica cells (3 voting, four followers to a cell, five tiers) beside a second
like it, with round trips of 2-4 ms. "Callers" is the most distinct nodes that called any one node.

```sh
go test ./internal/testing/simtest -run LargeTree -v -cells 256
```

| | Before | After (c95e464) |
| --- | --- | --- |
| Callers while 512 phones write | 224 | 20 |
| Callers when both leaders are lost | 259 | 20 |
| Callers with a tenth of the cells cut off | 138 | 14 |
| Slowest read index, with every cell asking | 227 ms | 56 ms |
| Oldest head when calm (the period is 1 s) | 1.01 s | 1.02 s |
| Oldest head as the tenth is cut off | 1.02 s | 1.99 s |
| Oldest head while it stays cut off | 1.35 s | 1.02 s |

Heads were sampled every 170 ms, so those rows can be low by as much. With 48 cells the callers are
20, 18 and 15: they no longer depend on the size. The head's age at the cut got worse. A stand-in
may be cut off too, and a cell whose upstream still answers now waits for it to recover.

| What grew | Why | Now |
| --- | --- | --- |
| The leader's callers | A follower whose upstream refused a lease asked the sequencers. Every replica sent its own updates, and reported its head if that stood still for 2 s. | Below tier 1, leases and updates are relayed. Reports slow down along the layout. |
| The first voting cell's callers | It was every follower's first fallback, peer to survey and donor. | Three stand-ins in the tier above. |
| Time for a read index | One renewal ran at a time. A follower that has just been answered always misses its upstream's next one and waits for two, so the time doubles with each tier. | Renewals overlap, 8 ms apart. |
| Stalls below a cut | An orphan went back to its dead upstream every 5 s. | Every minute. |
| The movers' peers | Any cell of either log. | 16 cells of each. |

Sending orphans to their grandparents would be simpler than stand-ins, and we did not build it: a
cell cannot tell a lost upstream from a lost leader, so in an election all would climb to the top.

Reading the lease code showed one more thing. A new lease replaced the last, though the last was
still good and covered more ranks. Keeping both takes the lease's own length off the time for which
a label's lookups need the leader. We did not measure that apart.

The default seeds have at most one follower. With a chain of two to four below the voting cells,
728 seeds passed.

## Real processes

333 nodes (160 cells in each log, 5 sequencers each) and 157 shards of load, at 1,000 lookups and
30 updates a second. During a move both leaders were killed, and a tenth of the replicas were
paused for 12 s. Then came the seal and 471 sleepers.

There was no violation, 7 of 60,606 lookups were missed, the write gap was 1.4 s, and heads were
1.18 s old at the 99th percentile. No node had more than 120 sockets. Merging the 157 reports took 0.5 s.

| What grew | Before | Now |
| --- | --- | --- |
| Building the past | Every builder talked to every replica. For 160 cells it failed, and took the machine's load past 300. | 15 cells are built, in 3.6 s. The other 145 copied down the tree and served after 6.8 s (4,000 accounts). |
| A shard's peers | Batches, heads and the sleepers' past went to any replica. All shards proved their heads at the first. | Three cells of each log. |
| Collecting the servers' use | The first shard asked every node. | Each asks a share. |
| A lost cell's load | It all went to one fallback. | Two share it. |

That run also refused 8 of its 36 syncs. Each unleased label in a batch took a read index of its
own, and the head had often moved on by the last. A batch now takes one, and is answered at that
head. A later run on 22 cells refused none of 62.

## What we suspected wrongly

- **The layout's linear searches and its size.** The hot paths already used a map or a cached place.
  Preparing one machine of a 1,009-node cluster takes 0.09 s.
- **The predecessor poll.** It is one read index every 2 s, which the tree merges.
- **Timers.** An idle replica uses about 2% of a core, at 22 cells or 160, and its profile was mostly
  the runtime waking up. We gave all connections one beat, and measured no gain.

## What a follower can bear

Every cell applies every write. On 22 cells with 40,000 accounts and 1.4 million heads, above idle:

| | Processor time |
| --- | --- |
| An update, on a follower (with its 1/19 share of serving them) | 130 µs |
| An update, on the busiest sequencer that we read | 730 µs |
| A moved label, on a machine with a follower of each log | about 110 µs |
| The same, if those cells also work for the movers and have followers | about 210 µs |

The last two include 40 lookups a second on each cell, and so are a little high. A one-core
machine that gives a fifth of its time to writes thus bears 1,500 updates or 1,000 to 1,800 moved
labels a second, before the cost of packets. A one-core leader runs out first, near 1,400 updates.
Faster writes need wider cells, and more cells do not help.

## Not solved

- Lookups of labels just ahead of the fence still cost about 11 ms a tier. In a move of a minute or
  two they are more than 1% of all lookups, and so set the 99th percentile.
- `keyferry status` and the dashboard still ask every node from one place.
- A replica that has fallen behind every journal asks for its consistency proof from the top of the
  layout, so many of them at once would meet at the voting cells.
