# Slow syncs elect no leader

Class 2, **open**, and in 0.4.0 too. The servers fixer, a model, found it by reading.

**How it shows.** A log loses its leader while the other sequencers' disks are slow. They elect nobody, so no head is signed and updates fail. It ends by itself once the disks are faster.

| Each sync takes | Simulated, until the next leader commits | Real processes, until `status` names a leader |
| --- | --- | --- |
| 100 ms | 1.2 s | |
| 300 ms | 3.2 s | Within about 10 s |
| 400 ms | 6.4 s | |
| 500 ms | 12.8 s | About 35 s |
| 525 ms | 10.2 s | |
| 550 ms | None in ten minutes | |
| 600 ms | None in ten minutes | None in 40 s, and none with 0.4.0 |
| 1 s | None in ten minutes | None in 35 s |

Each figure is of one seed or one run, with three sequencers of which the leader stays away. For the real ones `strace` delayed each `fsync` of the sequencers, and we then killed the leader.
When the delay ended, a simulated leader committed within 2 s, and a real update succeeded in about a second. The run at 600 ms had by then gone from term 2 to term 38.
A leader that we did not kill kept its office at 600 ms and went on signing, though one update did not finish in the 4 s that we gave it.

**Cause.** A vote is sent, and a candidate's own is counted, only once the term is on disk. That takes two syncs, of the file and of its folder.
Raft's timer runs meanwhile, and a candidate starts over after 6 to 11 ticks of 100 ms. So from 550 ms a sync, every vote comes too late. Below that, a candidate wins only if it draws a long enough wait.

**Why it is not fixed.** The fix is a change to voting, and we found it too late for a review and fresh seeds.

**The likely fix,** which we have not tried. Do not tick a candidate's timer while its own term is being saved, and lengthen its wait after each election that fails, for the voters' disks may be slower than its own.
A candidate whose disk hangs must not hold up the others. A longer timer for all would slow every ordinary election. The simulation should also learn to slow all the sequencers' syncs at once.

**Tests.** `TestALeaderIsElectedThoughSyncsTake700ms` is expected to fail, and `TestALeaderIsElectedThoughSyncsTake300ms` is its control.

**What misled us.** The first probe hung, but in the simulation's clean-up, and a pause for its slow syncs to finish ended that. It also put the limit at 1.1 s, since the tests' slow disk did not slow a folder's sync. It now does.
