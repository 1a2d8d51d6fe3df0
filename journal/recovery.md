# A way out of a dead log

## The problem

A halted log stayed halted. The docs ended three procedures with "the log cannot continue", and a stolen signing
key could be answered only with a pin, which needs the honest operator to seal first. A move cannot help, because every
step of it is a write to the old log. So something other than the old key has to say where the log ends and where phones go.

Only one design was built. The options below were weighed on paper, unless a figure is given.

## Reading files, and not asking replicas

The mover's scan asks a running replica, which needs a fence and so a leader. The cases that matter have neither, and
the only copy left may be a backup. So the command opens data folders read-only, as `fsck` does, and reads each label as of
the chosen size, which the store can already do. The price is that one machine must be able to read every partition.

Writing reuses the mover's `Copy`, which creates version 0 or compares it. That made three problems vanish. Repeating a batch is
safe, so progress is only a partition number. Labels that had moved are left alone. And when the new log dies mid-move,
two logs need no join: the newer is copied first, and the older cannot overwrite it.

First-writer-wins has a hazard: two attempts from different heads would leave a mixture. So the heads are recorded in
the new log before any copy. It also means that a label can differ from the chosen head with no phone's head being lost, as when a restored
branch wrote to a label that the true one had already copied. The notice has a flag for that, and every phone then compares.

| 2 million labels, one busy machine of 32 cores | Time | While copying |
| --- | ---: | ---: |
| `import`, with 24 batches in flight | 45 s | about 50,000 a second |
| `recover` into one cell, with 48 | 28 s | about 100,000 a second |
| `recover` into three cells | 33 s | about 95,000 a second |

Both rates are what their batches in flight allow in epochs of a second, so the processors were not the limit here. The aim of 40 million in 20 minutes needs 33,000 a second.
Nothing was run at that size.

## No final record

The obvious way to open the new log for writes was the `final` record that a seal makes. But a phone that already knows the new log, and has no
notice yet, reads that record as a promise of a seal. It would accuse an honest operator when the old log showed none. The notice has a reserved label of its own instead.

The notice's number is the new log's place in the chain, and not a counter. A counter lives in the operator's folder, and after a disaster that folder may be an old backup.

## Starting again, and not appending

A phone could have marked the dead logs as passed and appended the new one to its chain. Then every rule about seals, final heads and receipts would need
an exception for such logs, and one missed exception is a phone that still listens to a thief. The client already knew how to forget its first logs, for an app that
ships a later one. A notice does the same. The dead logs are then not there to be asked.

The cost is that logs are renumbered under calls that hold their numbers. So each exported call registers itself, and following a notice cancels them, waits, and lets them start again.
`Replace` would have compared a version in the old numbering with one in the new and missed a conflict, so it now finds its log by name. An app with neither keys nor a notice skips all this.

## Who is told

Comparing every label on every phone would warn each sleeper of each contact who had changed keys in the meantime, and users would learn to ignore the warning. A phone
whose heads lead to the chosen ends has seen nothing that was lost, so only the others compare. Size alone cannot decide that: a thief's branch may be the shorter.
The command therefore publishes the old log's tiles, in the archive's format, and the phone proves its head against the notice's root.

Those phones still cannot tell a copy that is older than their value from one that is newer. Publishing each label's old version number would double the writes, and on a
fork the numbers do not compare. So they warn of both.

Contacts had kept only a count of versions. We first kept a digest of the value for every app, and the test of the state's size failed: 5,941 bytes for 110 settled
contacts, against a limit of 4,134. A digest short enough to fit would have been about 80 bits, with a thief choosing the forged key. It is kept whole, and only if the app has recovery keys.

## Refilling from the old log

If the new log is lost whole, the old one still has each moved label's value from before its tombstone. Leaving those labels out would be safe, but would
remove up to the whole directory until each owner woke. Copying them may revive a revoked key, and a contact who never saw its replacement cannot know. We copy them, only when the operator
names the log as lost, and tell every phone, even one that is installed later.

## What the drills found

- A sealed log's cohorts and statements came through a recovery, but its receipt could not be proved, since the proof follows seals through the dead log. That is still so, and the docs say it.
- The first drills expected one phone to see another's update at once. A replica may answer at the head before its latest, so they now ask again until the answer is new enough.
