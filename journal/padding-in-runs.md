# Signing a run of padding on one vote

We built this, and removed it before any release, because it admitted a fork. The cells vote on each entry of a seal's padding, as they did before.

## The problem

A seal may add up to 65,536 empty entries. Each takes two rounds of Raft and a vote, which is 3.1 entries a second with regions 70 ms apart. The longest seal thus takes six hours. The target is two minutes, and it is still missed.

## The options

| Option | What stands against it |
| --- | --- |
| Cells vote on many unsigned epochs at once | The store, the feed, `reseed` and recovery all assume one pending epoch, and servers of 0.5.0 refuse more. |
| Put the length of the run in the epoch's header | It changes every store's format and the feed. |
| The leader proposes each end and its roots without waiting | The roots are about 13 kB with 256 partitions, so a seal would send some 850 MB to each sequencer. |
| The roots of an epoch also end up to 256 entries of padding after it | A head is signed before any cell holds its epoch. |

Only the last was built, in commit 1353708c. It needed no new field, since the log already committed to such runs, and the witnesses already reserved their last head.

## What it gained

| Round trip | The longest seal, simulated |
| --- | --- |
| 70 ms | 93 s with a floor of 1 ms an entry, and 98 s with 1.5 ms |
| 250 ms | 5.5 minutes |

On real processes at 70 ms, with 256 partitions, P-256 and the floor of 1 ms, all 65,536 entries took 165 s. The 14 nodes shared three cores of a busy machine, and used 455 of their 495 seconds, so processors set that pace.
An entry cost a sequencer 0.4 ms, a replica 0.6 ms and a lookup server 1.1 ms. Meanwhile 7 of 1,236 lookups missed their 750 ms, and the slowest of 51 updates took 7.7 s. Each replica's folder grew to 778 MB, since every head lists every partition's state.

We first set the floor at 1 ms. Those costs show that voters with idle cores would then outrun a lookup server, which has no vote. A third of a lookup server's share was reading the clock for each empty partition.

## Why we thought it safe

An empty epoch changes no partition's state, so the vote on the epoch before it is a vote on its states too. Every head of the run is a function of committed state, and most witnesses have reserved the last.
The Raft log kept a run until the cells had voted on a later epoch. A reseeded log learned the run's end from the witnesses.

Reseeding needed two more exceptions, which should have warned us. Replicas borrowed signed empty epochs from each other, and the leader no longer halted at a head of the run that it had yet to sign again.

## Why it was removed

A review reproduced this fork in the simulation:

1. A signed run reaches a lookup server, and no replica.
2. Every sequencer loses its disk, and so does every witness that reserved the run.
3. The operator reseeds the log from the replicas, which have lost nothing, and vouches for it.
4. The log signs other heads at the run's sizes. No update is lost, but a phone may hold one of the first heads.

We then had `reseed` ask the lookup servers too. That missed a server that was silent, so the fork remained.

With a vote on each entry, most cells hold an epoch before its head is signed, and the same losses fork nothing. The fault is unlikely, but a fork cannot be undone. A slow seal only takes time, and a trial that starts a window earlier needs no padding.
`TestAReseededLogDoesNotForkFromASilentLookupServer` follows those steps. With one vote for a run it finds two roots for one size, and now it passes.

## The way on

Put the length of the run in the header of the epoch on which the cells vote. Most cells then hold the commitment to the whole run before any of it is signed, so `reseed` and recovery can learn its end from the replicas alone.
That needs a new version of the stores' format and of the feed, and a log could use it only once no server of 0.5.0 is left. It has not been built.
