# An old disk came back during an erasure

**Found by** seed 64 of `TestErasureSeeds`, once another change had shifted its schedule.

**How it showed.** A replica purged a value, went down, and came back with an older disk. `erase` then succeeded while that disk still had the value. The replica did not serve it, and would have purged it within 15 seconds.

**Cause.** After the purge, `erase` waits for every replica to store its record. It waited for that very replica, and then relied on a purge from before the restart.

**Fix.** If more than a second has passed since the purge, `erase` asks for another. A disk can still go back in the moment after its server's last answer, as it can after the command has ended.

**Test.** `TestAReplicaThatReturnsWithAnOldDiskDuringAnErasurePurgesAgain` fails without the fix.

**Cost.** Two more calls to each server, in an erasure that has had to wait.
