# Erasure after the seal

## The problem

In 0.2.0 an erasure was an entry, and a sealed log takes none. After a move, `erase` exited with 1, and
a search for version 0 in the old log still gave the value, until someone destroyed the disks. Every account that
existed before a move has such values.

Reading the code showed two more faults. `erase` reported success as soon as one replica had the head, whatever
the others served. And a sequencer's disk lost a value only when later epochs pushed it out, so a sealed log kept its
last ones for good: in a log that 0.2.0 had filled and sealed within 20 epochs, all three sequencers had them.

## Where a sealed log's erasures are kept

The final head must not change, and the sequencers of a sealed log may be gone. We built the last of these
options. The others lost on paper, and have no measurements.

| Option | Why not, or at what price |
| --- | --- |
| Unsigned epochs after the seal | They need the sequencers for as long as the log is served, and a feed that no head covers. |
| A file on each replica, spread among peers | After a start, a replica must hear from a majority of cells that it lacks nothing. Restoring all the cells, or the one cell that the docs suggest keeping, revives every value and nobody can tell. It also needs a format, a copy in each clone and a rule for re-cuts. |
| Asking the next log about each label, when a past value is wanted | It adds a call to each returning owner, at the moment when the most return. And no bytes leave the disk unless someone asks. |
| **Numbered records in the running log after it** (2321920, 70dfde9) | A replica that starts while that log is down must refuse past values. |

The running log already orders writes, keeps them, and halts rather than go back. So the sealed log's replica stores
nothing new. It reads the records after each start, and restores, clones, re-cuts and followers need no code of their own.
The price is small, because a phone that closes the old log needs the new one as well. Tombstones and the final head are served
regardless, and a replica that has read the records once goes on serving when the running log fails.

The reading grows with the number of records, which are fetched 64 at a time. A cursor on disk would save that. We have not
measured a start with many thousands of records, and left the cursor out until one proves slow.

## The store

A partition's digest covers values only through their commitments, but it does cover each label's count of erased
versions. Raising that count would make the partition disagree with the final head. So an erasure after the seal only marks the label in memory, and the
next merge writes the commitments in place of the values. The file's format could already say that.

This weakens `fsck` a little: it can no longer tell a withheld value from one that a faulty merge dropped, if the label has a
tombstone. We first meant to require that such a label lack all its past values or none. But a replica that catches up from a
peer's blanked journal has the older values and lacks the newer, so that rule would call a sound disk damaged.

## What success means

Each replica is asked to confirm. The hard case is one that does not answer. If any such replica failed the command,
then no erasure could succeed while one process was stopped. If none did, a replica cut off from the operator
would go on serving phones after a reported success. So a refused connection counts as stopped, and silence as a failure.
Both are named. A firewall that rejects the operator's connections would pass for a stopped replica, which is why the name is printed.

0.2.0 stopped at the first log that did not answer, since a mover could still copy from it. The command now carries on, to erase what
it can, and reports failure all the same. The new log erases a copy only once the old one confirms the tombstone, so a stalled move is not harmed.

## The audit trail

A plain hash of a phone number is the phone number. The logs' own keyed hashes would do, but they die with each log. So the trail has
its own key, kept beside it and not in it. It has one file for each run, replaced whole, so there is no torn line to repair.

## A false success that a seed found

The first version passed 280 seeds. Then a change elsewhere moved the timing, and seed 21 had a replica serve a value for four
seconds after a reported success. A store hides an erased value as soon as it applies the epoch, before that has a head. For a label
with a tombstone, the erasure adds no version, so a repeated call saw nothing left to erase at head 17 and named that head, while the
erasure was in a later epoch. A replica that was cut off had head 17, and confirmed.

The replica now waits for the head of whatever it may have applied, which adds one period to an erasure in a running
log. `TestAnErasureWithoutAHeadIsNotDone` forces the case by losing the votes.

## What nearly went wrong

- The check for "is the log sealed?" first looked at the head of the answer. For 200 ms after a new head, a replica may answer at
  the one before, so one that had just caught up from an old disk would have skipped the check. It now asks the store.
- Trimming the Raft log to the final epoch is not enough, since the final head shares a segment with the last writes. Without
  the rewrite that follows (0d57566), the tests still find the values on disk.
- Every replica caches each reserved label that exists and is asked for, with no bound, since there were only a few. Phones
  are therefore refused the records.

## Checks

`go test ./internal/testing/simtest -run Eras` looks at the bytes of each replica's replies and of every disk. It fails if we take out
the wait for the records, the confirmations, or the sequencers' rewrite. `TestErasureSeeds` erases around a seal under all of the
simulator's faults, and passes on seeds 0 to 799.

With real processes on one shared machine, 0.2.0 imported 100,000 labels into three cells, moved them and sealed. This release then
erased 20,000 of them from both logs in 12 s, and 5 s later `grep` found none of the values on any node's disk. The final head was
the same, and `fsck` passed. That is one run, from before the extra wait above. We have not timed a purge at full size, where a long list rewrites every partition.
