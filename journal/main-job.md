# The main job

## The problem

A transparency log has many operations, and tuning them all equally would tune none. We needed one
job to rank designs by, and to build end to end before anything else.

## What we chose

**A verified lookup, while updates arrive and every label moves to a new log.** Its measure is the
server cores that hold 200,000 lookups and 3,000 updates a second. The second measure is how long
two million sleeping phones take to catch up.

## The others, and why not

| Candidate | Why it lost |
| --- | --- |
| Updates a second | At 3,000 a second they are 1.5% of the requests. The move adds 80,000 writes a second for 17 minutes, but those are batched and nobody waits for one. |
| Lookups in a log at rest | The figure that peers publish. During a move most lookups ask both logs, the frontier's trees differ far more, and leases come into play. A design ranked at rest would be ranked on its easiest day. |
| The move's duration | It has a rate limit by design, so it only has to be fast enough. |

## What followed from it

- VRF proofs are computed when a label is written and stored with it. A lookup of an existing label
  does no curve arithmetic. That one decision is most of the gap to the peers, which spend 130 µs
  for each step of each ladder.
- The prover lists every path that it needs before reading any. That costs nothing on one machine,
  and is the difference between one round trip and twenty across a cell.
- The first thing that ran was the real shape: processes, sockets, Raft, partitions. There was
  never a single-process version.
- Server logic is ordinary blocking Go over a small `host` interface, not a state machine with no
  I/O. We considered the latter, as etcd's Raft is written. The replica's lookup would have become
  a continuation for each remote read. With the interface, the simulator runs the same code on
  coroutines, and a whole move under faults costs about half a second of one core.

## A wrong guess

We expected hashing and tree reads to dominate a lookup. On separate machines they are about a
third of the replica's own time. Packets, wake-ups and copying are the rest: see [topology](topology.md).
