# A replaced machine displaced its replacement

K5 and K6 were our own expected failures. The consensus tester and the ledger's tester, both models, showed quorum/01, quorum/07 and ledger/08 on real processes.

**How it showed.** A lost machine booted again, took a greater incarnation, and its replacement exited as `superseded`, for good.

**Cause.** The old machine policed itself. It compared two strings, its own address and the sequencers', once. That misses a host name that was pointed elsewhere, and a replacement made after the check.
It also took "unknown call" for the consent of a 0.5.0 sequencer, and a sequencer that is still starting says the same.

**Fix.** The receiver decides. Before each attempt to join, and before it picks an ID, a process has most sequencers dial its listed address afresh, and find its own random number there.
The allowances for sequencers of 0.5.0 are gone, and their surveys are refused with the way on.

**Argument.** The check only adds a condition to joining, and incarnations keep majorities safe whoever joins. The deleted allowances each let a process vote or start with no ID, so removing them only refuses more.
A process of 0.6.0 sends no number and does not know the call back, so both read as zero, and match. We concluded that an old machine of 0.6.0 could not displace an upgraded replacement.
A second tester, a model, showed that it could, in three restarts of seven with a slow disk: the replacement also said "unknown call" while it read its log. A node now answers "starting" from before it listens (`TestAStartingNodeIsNotTakenForAProcessOfTheLastRelease`).

**Not chosen.** Letting silence at the address admit the caller. A replacement that is paused for three seconds would then be superseded, and that outage would outlast its cause.

**Tests.** `TestAReplacedMachineWithTheSameHostNameHarmsNobody` and `TestAMachineThatWasReplacedWhileJoiningHarmsNobody`, which failed before. The simulator now dials afresh when asked.
`TestASurveyOfAnEarlierReleaseIsRefusedAndHarmsNobody` replaces a test that allowed such a survey to cost a restart.

quorum/07 rolled straight from 0.5.0, which is now refused. A copy that goes through 0.6.0 passes.

**Cost.** One more handshake at each start. A voter that no sequencer can call no longer joins, and a stale name server delays a replacement until its record expires.
Left over: a machine that passes the check, is cut off within that same attempt, and is replaced within its three seconds.
