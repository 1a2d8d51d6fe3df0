# One sequencer's slow disk kept another from restarting

Found by the consensus tester, a model, as quorum/09.

**How it showed.** A restarted sequencer stayed in recovery for as long as a peer's disk was slow.

**Cause.** A peer flushes before it answers a survey, and every attempt had the same short limit.

**Fix.** Each attempt doubles the limit. After four it starts again, since the peer may instead be dead.

**A bug in that fix.** `TestTwoClonesOfFiveSequencersDoNotJoinThroughEachOther` failed under some schedules. We first blamed the call back, and then thought it gone when 30 seeds passed.
The logs showed an original that exited as "outranked" and started again. Its clone had been silent in a long survey, so the sequencers said that it was dead. A joining sequencer now announces itself throughout an attempt. Of 150 seeds, two failed before and none now.

**Tests.** `TestAMemberRestartsBesideAPeerWithASlowDisk` and `TestAJoiningSequencerIsHeardWhileItWaitsForAPeer`, which each fail without their fix.

**Cost.** Beside a dark peer, a repeated attempt can wait eight times as long.
