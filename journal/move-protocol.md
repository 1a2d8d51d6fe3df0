# The move protocol

## The problem

Forty million labels must change logs while their owners keep writing, and at no instant may two
logs both claim a label, or neither. Either log may be down, any process may die between any two
steps, and a tombstone cannot be taken back.

## Options for who writes where

These were compared on paper, since the losers fail on a counterexample and not on a number.

| Option | Why not |
| --- | --- |
| Send every update to the new log from the start, as the architecture draft's example does | Every update then depends on the new log from the first minute, and there is no 1% trial. |
| Copy without freezing, and tombstone if the version is unchanged | A failed attempt leaves a stale version 0 in the new log. The owner's rule, that version 0 equals the last old value, would need exceptions. |
| Lock each label in turn | A third write for every label, and locks that outlive a dead mover. |
| **A fence that rises through the ranks** | Chosen. One number in each epoch freezes labels, so movers need no state. |

The fence is not a nicety. With it planted out, 35 of 60 simulated runs lose an update.

## How the seal knows that nothing is left

The starting design scanned every label at a head with the fence at its end. We put a count of
labels without a tombstone in each partition's vote instead. The sequencers then refuse an early
seal from their own replicated state, so a mover that wrongly reports progress can stall a move but
not strand a label. The same count gives progress and the rate limit for free.

## One loop for every write

An update, a copy, a tombstone, a record and an erasure all go round the same loop in
`internal/replica/change.go`: look at the label in a signed head, decide, submit, wait for the next
head, look again. The sequencer's verdicts say only when to look. The obvious code branches on
them (admitted, conflict, stale, fenced), with a separate path for a lost answer. But that path has
to handle every case anyway, so it is the only one.

An update recognises its own version by its opening. That was first drawn at random and kept from one
round to the next. But when the network delivered a request twice, the copy that lost could not know
its twin, and no rule in the client could tell that from another device's equal value. We tried one
(5287bc0), and the simulation broke it in 1 of 100,012 seeds. Now the opening is a secret function of
a nonce that the client sends, so any replica knows a repeat.

## What a mover checks

It recomputes each commitment from the label, the value and the opening, and checks one prefix
proof for about two hundred copies against a signed head. It does not check the VRF proof that ties
the key to the label. That would add 118 µs a label, or 4.7 cores at full pace, against a new log
run by the same operator. The owner checks it, and raises the alarm if the copy is not there.

## Overlapping passes

A label takes an epoch of the old log to be fenced, one of the new to be copied, and one of the old
to be tombstoned. A mover that finished one step of the fence before starting the next would leave
both logs idle two thirds of the time, and freeze three times as many labels for the same pace. So
it starts a pass for each step and reports them in order. How the fence keeps just ahead is in
[fence pacing](fence-pacing.md).

## Leases: checked once

The starting design checks the lease after the answer is built. We check it once, after the request
arrives. P3 is about lookups that began after someone saw the tombstone. If no head had the
tombstone at some instant during the lookup, the lookup began before anyone could see it, however
long the replica is paused afterwards.

Without a lease, a replica asks the leader for the latest size, and looks at the label there. If
the label has still not left, it may answer at any older head. That is what lets a batch keep one
head for all its items.

## What went wrong

- Absence needs the lease too. A sign-up below the fence gets a tombstone as its version 0, so a
  stale "absent" hides an account that exists.
- The client accepted an absence from the final head as current, if its request for the proof of
  the seal reached a replica that was behind. The simulation found it in 4 of 2,400 seeds.
- Movers first used only the voting cells, thinking that followers' lag mattered. Evaluating the
  VRF is most of a move's cost and falls on whichever replica takes the write, so followers now
  take their share.
