# Methods share a connection

## The problem

A node kept a connection for each peer and method. [Closing the idle ones](idle-connections.md) mended a cluster at rest, and that entry decided against sharing.
But a start of 101 nodes still held 30,000 sockets, a mover kept three connections to each lookup server of each log, and two for each peer was no bound.
[The package's notes](../internal/transport/rpc/README.md) describe the result.

## The options

| Option | For | Against |
| --- | --- | --- |
| A stream of `hashicorp/yamux` for each method, under the present code | Windows for each stream, and little code of ours | An echo of 1,000 bytes over TLS took 39–41 µs of processor time, against 16–19 without it (one core, three runs each). Every method would keep its goroutines and buffers. |
| HTTP/2 or QUIC | The same | Not measured. Both add a goroutine's hand-over in each direction, as yamux does. Edges and nodes of 0.6.1 would still need our framing beside them. |
| A class for each method, and a connection for each class | No scheduler | Over a hundred methods to classify, and some are both: `pull` brings a head or a 64 MiB epoch. One that was forgotten would hold up the rest. |
| One connection for both directions | Half the sockets | A call must reach whoever answers at the listed address, and not whoever dialled in under that name. The checks for a replaced machine rely on that. |
| **Turns on one connection, and a second for four methods** | No list of bulk methods. The usual write is as before. | About 190 lines of our own |

The simulator did not decide it. It replaces `rpc.Network` as a whole, so it would host any of these, and it runs none of this code.
It keeps one connection for each pair of nodes when it models a stale name, which is now nearer the truth.

**No windows are needed,** because a node never stops reading. Each request gets a goroutine or a refusal at once. The limits on a caller's backlog and on calls in progress are now counted for each method.

**Turns alone are not enough for Raft.** They bound the wait at about three turns of 128 KiB, if `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel.
On a lossy link that can still be seconds, and a link that drops only large packets would stop the heartbeats too. So leases, votes, reservations and Raft's heartbeats have their own connection.
Heads and Raft's entries do not: they are themselves bulk at times. They wait a few turns behind a copy, and share its lost packets. We did not measure that across regions.

**Two calls stay apart.** A server closes the connection of a node that the layout no longer lists, which would have cut off that node's resignation.
And the check of who answers at an address must not fall back on a connection that other methods have kept open to the old machine.

**A node of 0.6.1 costs one wasted handshake.** The caller learns from it that the node cannot share. Giving that connection to the call that caused it would save two round trips once, for one more state.

## What it gains and costs

Processor time for both ends of a call, in µs, on one core of a crowded machine, in turn:

| | Before | Now |
| --- | ---: | ---: |
| 1,000 bytes each way, one caller | 30.6–33.5 | 30.4–32.5 |
| The same, 64 callers | 12.0–13.3 | 13.5–13.8 |
| An answer of 512 KiB | 911–998 | 977–1,016 |
| An answer of 4 MiB | 6,400–7,400 | 6,500–7,500 |

So a busy connection's call costs about 1 µs more, for the method's name and its count. The floor for a lone call is the bare echo above, 16 µs.

101 nodes ran on four cores, with 600 lookups and 30 updates a second in a move. Each column is one run. The later build also has [the feed's tree](a-thousand-servers.md).

| | 0.6.1 | With idle closing | Now |
| --- | ---: | ---: | ---: |
| Sockets as the last node becomes ready | 34,134 | 29,302 | 12,338 |
| Sockets in the move | 48,587 | 9,720 | 7,548 |
| A sequencer's, a replica's and the mover's | 376, 428, 432 | 145, 63, 426 | 111, 49, 131 |
| The mover's memory, MiB | 54 | 62 | 36 |

`make test-upgrade` passed from 0.6.1, with sharing alone.

## Wrong guesses, and what is left

- **We expected a start's dials to fall as its sockets did.** They were 21,000 to 37,000 in three runs, against 31,000 to 33,000. A build that counted them showed why: a lookup server needs about 130 connections,
  but on four full cores 82 of its dials ran out of their 3 s, and the other end gave up on 76 more. That is the cost of 101 processes on four cores, and a machine of its own would spend under a tenth of a second.
  We did not limit a node's handshakes in progress, since dead peers would then delay the dials to live ones.
- Two sequencers have four sockets between them, two each way. So may a voter and a sequencer, while the sequencer calls back.
- A shared lookup server has an identity for each log, and so connections for each log.
