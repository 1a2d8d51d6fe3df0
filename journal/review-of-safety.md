# A second look at forks and stalls

We read the sequencers, the witness, the replica's follower, the movers and the signing code with
one question: how could a head still fork, an update be lost, or the log stall for good?

## What we found

Each was found by reading, and then shown by a test that failed before its fix. Thousands of random
seeds had met none of them, because no seed restores all the sequencers or makes a node lie.

| Fault | What it did | Test |
| --- | --- | --- |
| A replica that began to rebuild reported an empty cursor, stopped showing its head, and copied from any cell. | **A fork.** The sequencers and one cell went back, a second cell had been down, and the third was being re-cut. The oracle saw second roots for four sizes. | `TestARecutCellStillStopsRestoredSequencers` |
| A replica that was left behind copied from its peers without checking that they extend its head. | The only evidence of a fork was wiped, and the log went on. | `TestAReplicaLeftBehindOnAForkHaltsTheLog` |
| A witness showed the sequencers only its own head, which may be on their side of a fork. | The log went on signing until its leader changed. | `TestAWitnessesEvidenceHaltsTheLogAtOnce` |
| One epoch that broke the chain made a replica `forked` until it was restarted. Epochs are not signed. | One wrong source could stop every replica that pulls from it. | `TestAWrongSourceDoesNotStopAReplicaForGood` |
| A ballot's cell and partitions were believed. | One replica made a majority. | `TestAReplicaVotesOnlyForItsOwnCellAndPartitions` |
| Whoever could call `put` could use any intent. | A mover, the registrar or another log's replica could erase or seal. | `TestEachRoleMakesOnlyItsOwnWrites` |

Three more were mended by argument alone. The first two have since got `TestAMoveIsNeverDatedBeforeItWasDeclared` and
`TestARecoveredLogHasNoEntryOfALaterTermThanIsSaved`.

- The pacer read the clock before the state. A leader paused between the two would date a move's
  declaration before a long lease that it had granted meanwhile.
- A recovering sequencer could fetch entries of a later term than the one it saved. We found no way
  for that to lose an entry, but it broke the order that the log's files promise.
- A replica's failed sync was joined to a bad feed's error, and so ignored with it until the next call.

Handlers get the caller as an argument, through `HandleFrom`. A value in the context would have
cost an allocation on every call, or one context for each connection in two transports.

## Should an empty cell count?

A restarted replica votes only once it holds what enough other cells hold.
A peer that came back empty or old still counts, and we kept that on purpose.

Not counting it while it is empty gains nothing: it fills from whatever source there is, and then
looks like any old disk. It would need a mark on disk, cleared when it has earned its own vote. But
then two lost cells of three would wait for each other for ever, although sound sequencers make
them harmless. The rule matters only when the sequencers have gone back too, and then it bears one
such cell. `TestAnEmptyCellDoesNotHelpRestoredSequencers` pins that, and passed from the start.

Our first fix for the re-cut counted a copying peer as silent. That was safe, but with three cells
a power cut that left one replica needing a copy would have stopped the heads until the copy ended
(`TestAReplicaEarnsItsVoteWhileItsPeerCopies`). Now a copying peer reports how far it had come.

## A way back when every sequencer is lost

Every head is in the cells, yet such a log could never continue. The difficulty is the last epoch.
If a majority voted on it, its head may have been signed, though no replica received it.

| Option | Why not, or why |
| --- | --- |
| Continue from the highest head | The next epoch would be a second one for that position. The cells refuse it, so the log stalls. We tried it by leaving out the pending epoch, and `TestReseedingSignsALostHeadAgain` stalled. |
| Always have the replicas drop the epoch | That turns the stall into a fork. |
| Ask a majority of the cells | Enough if no cell has gone back. But this is run once, after a disaster, by someone who may not know what else was restored. |
| Let sequencers do it when they find themselves empty | An empty folder must never create a log. |
| **Every replica must agree, and the last epoch keeps its place** | Chosen. Replicas pull from each other when the sequencers are silent. They vote again, and the same bytes are signed. |

What the replicas do not know is rebuilt on the safe side. The window of recent writes is empty, so
older checks are refused as stale. The leases are the layout's, which cannot change, so the fence
waits them out. A move goes only as far as was announced.

The new Raft log starts at a term of 2^24 for each epoch and head so far. With term 1, as after
`init`, a halted folder that was overlooked would be the best log, and every peer would adopt it.

We expected the replicas always to come to agree. `TestReseedingDuringAMove` kills the sequencers
at a random instant, or just after a vote, and in 5 of its first 300 seeds they never did.

| Seeds | What had happened | Remedy |
| --- | --- | --- |
| 3 | Some partition's part of the last epoch had reached no cell, so nobody could complete it. | Such an epoch never had the votes for a head. The replicas drop it, by cutting it off their journals. This is the only case in which a cell takes back a vote, and any sequencer's answer cancels it. |
| 2 | The last head had reached only the holders of other partitions, from which a replica never pulls. | A replica that has awaited a head for five periods also asks its cell-mates. |

One case stays open. If the cells are cut differently, every part of an epoch may be somewhere while
no one cell has all that some replica needs. No seed has met it.

## Erasure

We found no place that keeps an erased value while its node runs and the log goes on.

| Place | Finding |
| --- | --- |
| Raft snapshots | They hold hashes of labels, and no value. |
| Raft segments | They go with the trims. A log that halts or is sealed is not trimmed again, so it keeps its last 24 epochs or so. |
| A copy in progress | It is brought forward through the donor's journal, erasures included. A failed copy is wiped before the next. |
| A replica that is stopped, `forked`, or waiting for a cell to copy from | It keeps what it has, as do folders that were set aside. |

## Changes of layout

Leases and the list of sequencers cannot change, and a revision changes one voting cell, so
successive majorities meet. Votes are counted by the leader's layout alone, and a replica whose
layout differs is now refused until the two agree. A fork needs Raft to fail first in any case.

A re-cut replica that is restarted before it has copied no longer knows its head, and so is a lost
disk. Nothing but the manual makes an operator wait between two revisions.

## What held

- **Raft v3.7.0, against its source.** With asynchronous writes, only entries on the node's own disk
  are applied. Votes and acknowledgements wait for the write that carries the term. A read index
  waits for an entry of the leader's term, except in a group of one. A heartbeat that commits past a
  follower's log panics, which is why recovery must fetch first.
- **Heads**, against section 11.2 of the draft. Both signatures are deterministic. An ECDSA signature
  can be altered into another valid one, so heads are compared by size and root.
- **The VRF**, against the last draft of RFC 9381 (-15) and the RFC's examples: canonical encodings,
  the range of the response, keys of small order, and no branch on a secret scalar.
