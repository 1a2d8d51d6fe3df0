# Ruling out a later head after a cold start

## The problem

Release 0.2.0 asked the witnesses after a cold start, and relied on the cells for the rest: a cell
that holds a later head does not vote, and in time reports it. That protects signatures, but a lease
needs no vote. We restored the sequencers and one cell from before a move, and left the other cells
down. The leader had no witness to wait for, so it granted a lease. The restored replica took its
peers' silence as agreement, and gave a new phone a moved label's old value as current.

Looking for the rest of that kind, we found three more. `up` made no witness, so a restore of the
whole log forked it. A witness with an empty disk counted as having answered, and would then take
its first head from a restored replica. And if the witness went back too, nothing stopped the log,
although phones held the proof.

## Where the check belongs

The obvious repair is in the replica: wait for the peers before serving, as it does before voting.
But a replica cannot tell a cold start from its own restart. With three cells, every restart while
another cell is down would then stop that replica's lookups. We did not build this.

The leader can tell, because it knows whether most sequencers have run without a break. So the check
is made once, there, and a replica's read index carries the result. The replica's own look at its
peers' heads then added nothing, and is gone.

A cold leader needs a majority of the voting cells for each partition, and counts a replica only once
it has earned its vote. Replicas used to earn it when they first had an epoch to vote on, which would
now be a deadlock, so they earn it at the start. We chose the earned vote over hearing from every
cell, because a cell that is already down should not stop a log whose sequencers alone restarted.

The cost is that after a power cut of a whole log of three cells, lookups wait for all three. Updates
always did. A witness's word could have stood in for the missing cell, but it may trail by a head,
and that head may hold tombstones.

## The operator's word

It names a size and lasts for one leader's term, so that it cannot be given ahead of time, and is not
stored where a backup would bring it back. A log that has never signed needs none, or no log without
a witness could start. Folders that 0.2.0's `up` made get a witness, and `up` vouches for them that
once: refusing would have broken every such folder to guard a single start.

## What it costs

These are simulated times, as the median and the worst of 40 seeds, with a period of one second. The
first four run from the fault until two more heads are signed.

| | 0.2.0 | Now |
| --- | --- | --- |
| The leader is cut off; no witness | 1.46 s, 1.93 s | 1.44 s, 2.07 s |
| The same, with a witness | 1.54 s, 2.10 s | 1.44 s, 1.95 s |
| The same, and the witness is cut off too | 2.09 s, 3.04 s | 1.76 s, 3.00 s |
| Every node loses power | 1.48 s, 1.81 s | 1.32 s, 1.93 s |
| From a signature until the witness has it on disk | 13 ms, 515 ms | 3 ms, 7 ms |

Every new leader now asks its peers whether they are warm, where before it did so only if a witness
was silent. It stops at the first majority, so it does not wait out the leader that it replaces. That
is why a dead witness costs less than it did. The witness used to poll twice a period. It now leaves
its question waiting at a replica, since whatever it has not seen can be lost unnoticed.

## The phone's head

A request carries only the size of the phone's head, which proves nothing. Sending the signature with
every request would cost every lookup 96 bytes or more for an event that should never happen, so the
phone sends it in a request of its own, after a call has failed. Our first version made the phone wait
while a cut-off replica tried each sequencer in turn, which took longer than the phone waits.

While the restored log is shorter than the phone's head, the two heads are no proof of a fork by
themselves, since the shorter one might only be old. The phone then has just its signed head to export.

## How we know

`TestRestoreSeeds` restores the sequencers with one cell or with all, during or after a move, and
brings the other nodes back in any order amid other faults. Of its first 40 seeds, 2 fail without the
check of the cells and 16 without that of the witnesses. Giving every log a witness also showed that
one whose log had been retired divided by its count of replicas, and panicked. One seed in 350
delivered a heartbeat from before the restore to a restored sequencer, and Raft panicked at its commit
index. Such a heartbeat is now dropped.

A witness that was already down when the backup was taken still counts, though it knows nothing of
later heads. Refusing it would make a dead witness and a power cut need the operator, every time.
