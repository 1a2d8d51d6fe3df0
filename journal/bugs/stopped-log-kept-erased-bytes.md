# Nodes that had stopped going forward kept erased values

**Class 1** (N38). Argued in the review of safety, and now shown in the simulator.

**How it showed.** `erase` succeeded, the log halted within a few epochs, and every sequencer kept the value on disk for good. A replica that was waiting to be repaired confirmed an erasure, and kept the value for as long as it waited. Neither served it.

**Cause.** A sequencer drops a value only when later epochs push it out. A replica with no open store confirmed because it serves nothing, which says nothing of its files.

**Fix.** At a halt, each sequencer trims through the last epoch that erased anything, and rewrites its log. A replica confirms only while it has a view at the erasure's head. One that is stopped or forked was already named by `erase`.

**Why the trim is safe.** It goes only past epochs that have their head, which a majority of cells hold on disk: the same rule as every trim. What follows the last erasure stays, since a recovery may want a cell to pull it.
The halt is not part of a snapshot, but its entry comes after every checkpoint, so it stays in the log. The test restarts the sequencers to see that.

**Tests.** `TestAHaltedLogDropsWhatWasJustErased` and `TestAReplicaThatWaitsToBeRepairedConfirmsNoErasure`. The second passed without the fix at first: our damage was so slight that the replica mended it alone.

**Cost.** `erase` exits with 3 while any replica is being rebuilt, and has to be repeated afterwards. A sequencer looks through each epoch's writes once more. Not measured.

**What stays.** No program can change a stopped machine's disk. A log that has only stalled keeps its last epochs until it goes on, since they are the slack for a cell that is behind, and a recovery ends with its disks destroyed.
