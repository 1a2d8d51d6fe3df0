# A seal's padding is signed in runs

## The problem

A seal may add up to 65,536 empty entries. Each took two rounds of Raft and a vote, which is 3.1 entries a second with regions 70 ms apart. The longest seal would have taken six hours, and the target is two minutes.

## The options

| Option | Why not |
| --- | --- |
| Cells vote on many unsigned epochs at once | The store, the feed, `reseed` and recovery all assume one pending epoch, and servers of 0.5.0 refuse more. |
| Put the length of the run in the epoch's header | Cells would then hold the commitment, which is the cleanest rule. But it changes every store's format and the feed. |
| The leader proposes each end and its roots without waiting | The roots are about 13 kB with 256 partitions, so a seal would send some 850 MB to each sequencer. |
| **The roots of an epoch also end the padding after it** | Chosen. The log already committed to such runs, and the witnesses already reserved their last head. |

Only the last was built. No message or file has a new field. Servers see ordinary epochs and heads.

## Why it is safe

An empty epoch changes no partition's state, so the vote on the epoch before it is a vote on its states too. Every head of the run is a function of committed state, and most witnesses have reserved the last.

One invariant is weaker: a head of a run is signed before any cell holds its epoch. These rules relied on that invariant.

- **Trimming.** The Raft log is cut only at an epoch that was voted on and has its head. A cell votes on an epoch only once it holds all before it. So a run stays until most cells hold it.
- **A cold start.** The run is committed by the command that ends the voted epoch. Sequencers that have the cells' last epoch therefore have its run, and sign the same heads again.
- **Leases and stand-ins.** They ask whether a head may have a tombstone or a fence that most cells lack. A run has no write, and repeats the marks.
- **Reseeding.** Every witness must answer, and the log pads up to the greatest reservation. So only a log with seated witnesses makes runs.

Reseeding needed two more changes, and `TestAReseededLogKeepsThePaddingThatFewServersHave` fails without either. A run may have reached only some replicas of a cell, so the others now borrow signed empty epochs from those.
And a lookup server may show the new leader a head of the run before that is signed again, which no longer halts the log. Such a head cannot be a rival's, unless the witnesses refuse this log's own.

**What is weaker.** Say that every sequencer loses its disk in the instant when a run has reached a lookup server and no replica, and that so does every witness that reserved it. The reseeded log asks for `vouch`, and that word would be false.
A review reproduced that fork, so `reseed` now also asks the lookup servers, and refuses if one holds a signed head beyond all that it would sign again. That only refuses, so it can cause no fork. It misses a server that is silent.
A recovery from that instant likewise ends the log before heads that a phone may hold. No update is in those heads.

## Figures

| Round trip | The longest seal, simulated |
| --- | --- |
| 70 ms | 93 s with a floor of 1 ms an entry, and 98 s with the present 1.5 ms |
| 250 ms | 5.5 minutes |

On real processes at 70 ms, with 256 partitions, P-256 and the floor of 1 ms, all 65,536 entries took 165 s. The 14 nodes shared three cores of a busy machine, and used 455 of their 495 seconds, so processors set that pace.
An entry cost a sequencer 0.4 ms, a replica 0.6 ms and a lookup server 1.1 ms. Meanwhile 7 of 1,236 lookups missed their 750 ms, and the slowest of 51 updates took 7.7 s. Each replica's folder grew to 778 MB, since every head lists every partition's state.

We first set the floor at 1 ms. Those costs show that voters with idle cores would then outrun a lookup server, which has no vote. A third of a lookup server's share was reading the clock for each empty partition.
