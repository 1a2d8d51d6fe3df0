# One sequencer's slow disk kept another from restarting

Found by the consensus tester, a model, as quorum/09.

**How it showed.** A restarted sequencer stayed in recovery for as long as a peer's disk was slow.

**Cause.** A peer flushes before it answers a survey, and every attempt had the same short limit.

**Fix.** Each attempt doubles the limit. After four it starts again, since the peer may instead be dead.

**Test.** `TestAMemberRestartsBesideAPeerWithASlowDisk`.

**Cost.** Beside a dark peer, a repeated attempt can wait eight times as long.
