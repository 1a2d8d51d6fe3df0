# A second folder that a replica cannot lose sight of

## The problem

A replica knew of its [second folder](building-the-grown-log.md) only by a link in its data folder. [A review](second-readings-of-climbs-and-second-folders.md) found four faults in that.

- Emptying the data folder, which is the manual's repair, removed the link. The replica then confirmed erasures while the second folder kept the values.
- A link to a bare mount point still led somewhere. The replica repaired itself onto the wrong disk, and mounting the volume hid those files from erasure.
- `fsck` and `recover` read whatever the link led to.
- Free room added both volumes, though the journal and the log tree can use only the first.

## Options

We built only the last.

| Option | Verdict |
| --- | --- |
| A note of the folder in the data folder | It goes with the link. |
| A note in the bundle | That is read-only under systemd. |
| Encrypting the second folder with a key in the first | Emptying the first would then erase both. But shards are mapped, and every read would pay. |
| **A setting, from which the node makes the link, and a random pairing in both folders** | The setting outlasts the data folder, and `fsck` and `recover` still need no flag. |

The owner's mark alone would not do as the pairing: a hidden folder and the volume over it can both bear the same replica's.
No release had the link, so one that was made by hand is refused, with the way on.

## Why it is safe

**This code deletes nothing.** It makes a link and writes `pairing`, whose format is `keyferry pairing 1`. The link comes last, so a crash leaves either no link or a whole pairing.

**A running replica sees its second folder.** With a link, it starts only if the setting names that folder and the pairings agree. With a setting and no link, it starts only after it has claimed and linked the folder.
It never makes the folder, so one below a missing mount point stops it.

**An emptied replica's old shards go.** The store finds files and no manifest, which it already treats as an unfinished copy. It confirms no erasure until a repair has replaced them from its peers.
Shards cannot be read without their manifests, which were in the data folder, so no usable copy is lost. The claim comes first, so they are never another node's.
`TestAnEmptiedReplicaLeavesNoErasedValueInItsSecondFolder` shows that, also for partitions that the replica no longer has. On real processes none of 56 old files was left, and `fsck` passed.

**What an operator can still do.** Removing both the setting and the link says that the files have been moved or destroyed, and nothing can check that. Emptying the data folder removes the link too.
A volume that is mounted while the replica runs is refused only at its next start.

## Room

A full second volume stops nothing, since new shards then go to the first. So `status` and the metric give the first volume's room. That hardly falls until the second is nearly full, so the days left are the sooner of its trend and the sum's.
The journal that is kept for peers, its rewriting, and a re-cut's copy of the log tree now go by the first volume. Checks of room for shards still add both.

The simulation and the faults drill have no second folder.
