# Idle connections, and redials that back off

## The problem

Release 0.6.1 keeps a connection for each node and method for ever, and each end wakes four times a second. 161 idle nodes held
100,000 sockets. Each method redialled a dead node twenty times a second. At 101 nodes, a leader's death in a move caused lasting misses.

The plan was three steps: back off, close idle connections, and share one or two connections among all methods.
We built the first two. [The package's notes](../internal/transport/rpc/README.md) describe the result. The framing is unchanged.

## What it gains

Two logs ran as processes on four cores of a crowded machine, with 4,000 accounts. After 40 s of rest came 300 lookups and 30 updates
a second for 45 s, a move, and a kill of the old log's leader. The builds ran in turn, three times each. A node's figures are means over its role.

| | 33 nodes: 0.6.1 | Now | 101 nodes: 0.6.1 | Now |
| --- | ---: | ---: | ---: | ---: |
| At rest: all sockets | 2,906–2,968 | 922–932 | 34,586–34,716 | 3,772–3,914 |
| A lookup server's sockets | 101–103 | 11 | 432–433 | 24 |
| Its memory, MiB | 41–42 | 32–35 | 69–70 | 32–35 |
| Its processor time, ms a second | 11.6–12.4 | 8.9–9.5 | 20.6–21.7 | 14.4–15.9 |
| A replica's sockets | 92–100 | 30 | 301–314 | 41–43 |
| Its processor time, ms a second | 5.5–6.5 | 3.5–5.5 | 13.7–14.6 | 9.2–10.4 |
| All nodes' cores | 0.29–0.31 | 0.21–0.24 | 1.71–1.79 | 1.22–1.37 |
| Refused dials a second, 5 to 15 s after the kill | 260–264 | 24–25 | 2,217, 1,999, 621 | 57–58 |
| Lookups missed, of 13,500 | 0 | 0 | 4,510, 4,643, 238 | 0, 0, 0 |
| Updates missed, of 1,350 | 0 | 0 | 236, 520, 0 | 0, 0, 0 |

The later build also has this release's other changes, among them the fence's. We did not run it at 101 nodes without ours, so the
last two rows are not ours alone. 0.6.1 filled all four cores after the kill, and the later build 2.5 to 2.9.

One run each at 33 nodes separates the steps:

| Build | Sockets at rest | Cores at rest | Refused dials a second |
| --- | ---: | ---: | ---: |
| The tree before these changes | 2,978 | 0.28 | 256 |
| With the back-off | 2,952 | 0.30 | 25 |
| With idle closing and resting timers too | 922–932 | 0.21–0.24 | 24–25 |

We did not separate the closing from the timers. Keeping the connections for leases and votes costs about 110 of those sockets, and 650 at 101 nodes.
A call costs the same: 22–26 µs against 24–28 for one caller, and 9–11 against 10–13 for 64, with the same allocations.
The rolling upgrade from 0.6.1 passes.

## Why methods still do not share

A connection for each method is what keeps a vote from waiting behind a page of a partition, with no scheduler or flow control of our own.
We expected sharing to be the large gain. So a build listed its open connections at each sweep. These are one lookup server's outgoing ones, at 101 nodes:

| When | Open | With two for each peer, one of them for bulk (calculated) |
| --- | ---: | ---: |
| 15 s after its start | 268 | about 235 |
| In a move, after the kill | 66 | 63 to 66 |

Nearly all of the first row were for calls that are made once, as a node starts. Between the roles whose pairs grow with the square, one method stays in use: `ask`, or `pull`.
And a shared lookup server has an identity for each log, so its logs could not share anyway. Sharing would need a new framing, spoken beside the old for a release,
and a class for each of over a hundred methods. We did not build it.

So two for each peer is not a bound. A replica has five connections to its leader, a sequencer five to another, and a mover three to each lookup server for each log.
Those grow only linearly. And a lookup server has about four sockets for each peer in the half minute after it starts, as before.

## Choices

**The pause is an eighth of the outage's age, and at most 500 ms.** Doubling would reach that limit within a second, which is about as long as a restart.
A node's links take turns, and any success frees them all. So does a connection from that node, since a sequencer calls a starting node back.
The instances of a shared lookup server have clients of their own, which are not told of that and wait out the pause.
Edges do not back off, since no server calls them and a roll could find both holders of a label marked down.

**A new link dials at once, whatever is known of the node.** A call never fails on a verdict that no recent call of its method has kept fresh.

**The caller closes.** Only it can know that no call is about to be sent, so no call is lost to the closing, and servers of 0.6.1 need no change.

**Leases and votes stay connected.** The first version closed them too. But a server opens them to several sequencers as it looks for a leader,
and a failover would have had to open them again.

## Wrong guesses, and what is left

- We thought that lookup servers ask each other's shares four times a second for ever. They ask only those that have not settled since the last change of layout.
- We expected the timers to be most of an idle node's time. Only about a quarter went. A profile at 33 nodes shows the feed, saving and Go's scheduler.
- A replica compares its erasures with another peer every 4 s, which is now a handshake each time: about an eighth of its idle time, at any size.
- A call after a rest waits two more round trips, as a first call always did. A silent node then fails it after 3 s and not 2. We did not measure that across regions.
- Starting is no cheaper: 30,000 dials at 101 nodes. Each lookup server asks every other for its share and its shards.
