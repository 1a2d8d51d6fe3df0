# Checking the new store from outside

Replicas had just moved to the paged tree, with a converter for earlier files and resharding in service. Absences, syncs and owners'
monitoring had changed too. Someone who wrote none of that tried to break it on real processes, from the manual.

## The promises

| Promise | Checked by |
| --- | --- |
| Every later head has a saved update, and no two heads conflict. | Each answer against the record of saves. The real client verified each. |
| A label that has moved, or that signed up in the new log, is never answered from the old one. | The time at which any phone first saw it there. |
| One `Monitor` reports every version that the device did not write. | The exact list of values, in order. |
| A confirmed erasure is never served, and its bytes leave the files. | Lookups, and a search of every node's folder for the bytes. |
| A conversion survives a kill or a full disk, and 0.5.0 refuses a mixed folder. | The folder's contents, and `fsck`. |
| `fsck` and `recover` change no copy, and a spare makes up for a damaged one. | Checksums of the folders, and flipped bits. |

## What was tried

All of it ran on three cores, several clusters at once, with folders in memory. So the runs say nothing about waits, and nothing about unsynced writes.
But for the drill, each log had one sequencer and 1,000 to 6,000 labels. Each scenario ran to its end once.

| Run | Record | Found |
| --- | --- | --- |
| `drill faults --seed 4088 --scale 0.0002`, before resharding in service | 330,340 records | No violation. Waits reached 50 s while other clusters took its cores. |
| Its three slowest faults again, with seed 12684 and quieter cores | 61,387 records | No violation. They missed 48 lookups and no update. |
| A cluster of 0.5.0 rolled in its move. Conversions were killed, and one met a full disk. Replicas returned with a flipped bit, a missing partition, a damaged manifest, an empty disk, or a disk of 0.5.0 from before the erasures, also after the seal. | 13,831 answers, 2,658 updates, 20 erased labels | No violation, and no erased byte. |
| Cells grew, shrank, were reordered and had a re-cut taken back, in a move and after the seal. Three lookup servers came and one went. There were 27 random kills. This was the branch, before its last rebase. | 10,407 answers, 2,799 updates, 30 erased labels | The same, and no phone's call failed. |
| A replica, and in another run a lookup server, was cut off from all nodes or from the sequencer alone: before the move, in it and across the seal. Phones synced and looked up absent labels and the latest sign-ups. | 10,609 answers, 3,682 updates | No violation. The phones chose their own servers, so only some asked that one. |
| In those four runs, owners slept until after the seal. | 604 devices, which missed up to 362 versions | Each was told of exactly those. |
| `fsck` and `recover` on old, new and half-converted folders, sound and damaged | | One bug. |

## One flipped bit spoiled a whole copy

Two copies, each with one flipped bit in a different partition, could not recover a log. Release 0.5.0 accepts the same two backups. The command refused, so nothing was lost.

`recover` gives up a copy that will not open. The old store read only footers to open a partition, so nearly all damage was found later, by the check of one partition.
The paged tree reads more, and the converter reads every record. We knew that of old backups. It was also true of new ones, for flips in three of a small partition's four kinds of file.

A copy that will not open is now probed one partition at a time, and each run of partitions that open is loaded as a store of its own. Each is replayed against the same signed heads as before.
The copy still claims the damaged partitions, and reports their damage when they are checked. Leaving them out would have been simpler, but `recover` would then have
ended the log at a spare's earlier head without asking. With a damaged later copy and a sound earlier one it refuses, and names both heads.
After the fix a log was recovered from two such backups of 0.5.0, and another from a half-converted folder. The 1,040 labels that we asked for were right, and erasures made after the backups held.

A copy is still given up whole if its journal or log tree is damaged, or if the damage shows only in replaying the journal, as when a partition's manifest is missing.

## Wrong guesses

The first roll converted nothing. With little data, 0.5.0 keeps everything in its journal and writes no partition. We gave the replicas the least memory and large values, and counted the files of each form at every kill.
Even then the new log had no old partitions, so only the old log's replicas were converted.
