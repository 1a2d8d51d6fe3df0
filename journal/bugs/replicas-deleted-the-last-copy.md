# Replicas deleted the last copy

Cases storage/14, record/94 (N19) and storage/07, and N18's two re-cuts in quick succession: class 1. Case storage/06: class 2. Found by the
storage tester and the record tester, both models.

## How it showed

- One flipped bit in each cell, in different partitions. Two replicas emptied their folders for copies that then failed their checks.
- Two replicas found damage at their start, and traded all they had for a copy of the third, which was behind.
- Each cell of a sealed log got a second replica. Every old replica dropped the upper half, which no new one had yet.
- The only voting cell was re-cut. It waited for ever for another voting cell, even after the change was taken back.

## Cause

A rebuild was "wipe, then clone one cell". The only guard was a donor's status compared with the replica's own, which is zero after a failed
open and says nothing of partitions that change hands. A replica that was rebuilding gave nothing to others, so three with different
damage could not help each other. `init` also dropped its rule of one cell a revision for sealed logs, taking that rule to be about votes only.

## Fix

`init` keeps the rule until a log has no cells. The rebuild is replaced by a repair in place, which `internal/store/README.md` describes. A
folder under repair is a `Salvage`, and answers the same calls as an open store from whatever still passes its checksums. A new call,
`clone-stock`, says what a replica really holds, so the layout is no longer trusted for that. No file's format changed.

## The argument

Files are removed or replaced in five places.

1. **A merge while a partition is brought forward.** It happens only at a head with whose state the partition has just agreed, as in a running
   store. The result holds all that the old files did.
2. **A copy replaces sound files.** It has passed `verify`, is synced, and is as of a size no smaller. The log tree was checked before, so both
   are of one history, and a partition's files hold all of its past. The old journal is still there, so files and journal together reach at
   least as far as before. The copy goes in as one base, by one rename, and the old deltas are then litter by the existing rule.
3. **A copy replaces damaged files.** Their size is unknown, but no greater than the journal's last head. The copy must be of that size, or be
   brought to the chosen head under other names and agree with it. So a stale donor replaces nothing.
4. **The journal and the log tree.** They go when every partition kept is in files at a head no earlier than the old one. The new journal is
   durable first, and has the epoch that awaited its head.
5. **Partitions that are given up.** The new holder must report them as part of a whole store, up to this replica's last epoch. Could two replicas
   each rely on the other? Each stops reporting a partition as kept before it asks about it, and reports it again only once a check finds it
   in a whole store. So of two that give up one partition, at least one sees that the other does not keep it. This holds whatever revisions they run.
   That argument has since given way to [a simpler one](the-hand-over-had-no-one-rule.md).

A crash leaves a folder that either opens, with every head checked, or counts as damaged and is repaired again.

What a repair cannot do: while it replaces or brings forward its own partitions, some partitions are newer than its journal. Nothing is lost, but the
folder does not open until a donor lets it finish. And a replica that is taken out of the cluster file is asked by nobody, so shrinking every
cell at once, against `init`'s rule, leaves the others waiting until it is put back.

## Tests

`TestTwoDamagedReplicasMendEachOther`, `TestARepairKeepsAllWhileItsOnlyDonorIsStale`, `TestAPartitionIsGivenUpOnlyToAHolderThatKeepsIt` and
`TestARepairLosesNothingToAPowerCutAnywhere` test the store. In the simulation, `TestAFlippedBitInEveryCellIsMended`,
`TestDamagedReplicasDoNotTradeTheirDataForAStaleCopy`, `TestEveryCellOfASealedLogIsRecutAtOnce`, `TestTheOnlyVotingCellIsRecut`,
`TestARecutThatIsTakenBackLeavesTheReplicaAsItWas` and `TestTheOnlyVoterIsMendedFromAFollower` all fail on the old code, as does
`TestASealedLogChangesOneCellAtATimeToo` for `init`.

The simulation had missed all this because it let only one replica's disk be harmed at a time. `TestDiskSeeds` damages every cell, re-cuts in
haste, fills a disk in a copy, cuts the power in a copy, and runs sealed logs with no sequencers. Each second it checks that every confirmed value
is in some replica's files. The old code fails 6 of its first 40 seeds, each by never recovering. After the first mending of the re-cut, 5,800 fresh seeds of it passed, and 600 of each of the other four kinds. We had wanted 20,000,
and lacked the processors.

## What it costs

These are single runs of real processes, on a machine that was busy with other work. The log had 600,000 labels in 256 partitions, and its donors still had all of them in their journals. The time is from the start to `caught up`.

| The replica has | 0.4.0 | Now |
| --- | --- | --- |
| One damaged partition | 5.3 s, and 249 MiB over the network | 1.4 s, and 1 MiB |
| Nothing, in two runs | 5.1 and 4.9 s, and 249 MiB | 4.1 and 3.4 s, and 249 MiB |

We measured again once the hand-over had [its one rule](the-hand-over-had-no-one-rule.md), with 155f384 and e0833af in turn, three runs each, on 32 cores that ran nothing else. The log had three cells and 300,000 labels in 256 partitions,
or 121 to 125 MiB for each copy, all in partition files and in the system's cache. The time is from starting the replicas until all have caught up, as a median and range. The disk is the largest size of one replica's folder, sampled every 20 ms, as a share of a whole copy.

| | 0.4.0, s | Now, s | 0.4.0, disk | Now, disk |
| --- | --- | --- | --- | --- |
| An empty replica | 0.6 (0.6–0.6) | 0.7 (0.7–0.8) | 1 | 1 |
| One damaged partition | 0.6 (0.6–0.6) | 0.4 (0.4–0.4) | 1 | 1 |
| A cell goes from one replica to two | 0.6 (0.5–0.8) | 1.1 (1.0–1.1) | 1 | 1 |
| Its two replicas change places | 0.4 (0.4–0.4) | 1.5 (0.9–1.6) | 0.5 | 1 |
| It goes back to one | 0.5 (0.5–0.6) | 0.5 (0.5–0.6) | 1 | 1 |

So a repair costs no more, and its spare disk was too little to see. A hand-over takes about twice as long, since the copy, the check and the drop come one after another. Changing places takes three or four times as long, and twice the disk where there is that much.
The network was the loopback, which favours 0.4.0's copying of everything.

A replica that was left behind now also checks its own partitions first, and rewrites each one that it replaces as a single base. That was not measured, nor anything at full size.

A wipe needed no spare disk. A repair needs a second log tree, which is 48.5 bytes an entry, and two copies of one partition. In a re-cut the old holder is out of service
until the new one has finished, and keeps any values that were erased meanwhile until then.

## What we weighed, and what went wrong

- **A second folder, swapped in at the end,** is simpler, but needs twice the disk, and still copies everything for one bit.
- **A record of how far each partition is good** would be a new format, and could itself be damaged. Every head already has each partition's state,
  with a digest that counts erasures too. So the repair applies whatever feed it can get, and lets a head say whether that was enough.
- **Keeping given-up partitions beside an open store** would let the old holder serve sooner. It needs a new format, and the old holder was
  out for the length of a copy before as well. So it waits in the repair. Our first version kept its partitions up to date there, which was
  [a mistake](a-recut-that-waited-was-no-store.md).
- A small log is all in its journal, so the journal has to be salvaged by the record. Our first reader skipped to the next mark when a length was
  wrong. A replica that catches up syncs once for megabytes, and one bit then cost 12 of 12 records in the test. It now tries each one-bit change
  of the length. It does not search for the next record, which a user's value could imitate.
