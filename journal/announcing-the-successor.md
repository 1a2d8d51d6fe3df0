# Getting the successor into a distinguished entry

## The problem

Phones trust a seal only if a distinguished entry holds the successor record. A move takes minutes, and distinguished entries are about a
week apart. In a cluster that 0.2.0 moved and sealed at size 161, the last one was entry 127, before the record.

## When the next one comes

Let D be the last distinguished entry. The next comes in one of two ways. A window passes after D's timestamp, or the log grows until D has a
parent on its right, which takes up to as many entries as the largest power of two that divides D + 1. `Verifier.NextDistinguished` returns both,
and a test checks them at every size to 70. The entry that a wait distinguishes may still be before the record, but then so is its timestamp. So a window after the record is always enough.

We first meant always to pad, thinking that this never takes more than a window's worth of entries. That is wrong. Just after a log of one entry a
second passes 2^25 entries, padding takes 2^25 more, and waiting takes a week.

## Padding

Empty epochs go through the usual path, with votes and a signed head, and only the wait between them is cut, to 4 ms. So no new kind of entry can break
the promises. The target is a hint in the leader's memory. The operator repeats it, and judges by a verified search when to stop, so a new leader needs
nothing from the old one. Entries with no votes would be faster, but every replica would need a second way to apply the log.

On one busy machine, with the default local cluster:

| Period | Size before | Final size | `migrate seal` took |
| --- | ---: | ---: | ---: |
| 1 s | 38 | 65 | 2.7 s |
| 10 ms | 2,354 | 4,100 | 7.7 s |

That is about 230 entries a second, so the limit of 65,536 is about five minutes. Beyond it the seal is refused, with the time at which to try again.
Waiting costs little, because every label has moved and the old log must stay up for its sleepers anyway.

## Those that cannot wait

A log with a stolen key must be sealed at once, and its app needs a pin in any case. A drill's log has 18 months of past and no week to spare. Both use
`SealNow`, which pads at most 2,048 entries. We did not write the successor into a drill's past, which would be closer to a real move: the past builder
writes users' labels only. Padding leaves a final frontier of few entries, so a small wave that pads closes more cheaply than a log that waited would.

## The gap after the seal

A label with no tombstone is refused from the seal until the successor records the final head. The earlier logs' records used to be copied in that gap,
which took an epoch. They are now copied before the seal, and again with the final head in case one was added meanwhile.
