# `--can-restart` counted on nodes that did no work

Found by the consensus tester, a model, as quorum/05 and quorum/06.

**How it showed.** It consented to a restart that stopped the log. One sequencer's disk hung, or one voter had not earned its vote.

**Cause.** It took each node's word that it was ready.

**Fix.** A sequencer counts only if its own head keeps up, which needs its disk. A voter counts only if it votes. Nodes of 0.6.0 already report both, so a roll is judged alike.

**What a second tester, a model, then broke.** A voter whose ballots were lost still counted. And `/readyz` ignored the vote, so once joining needed a call back, a roll under a stale name server took every vote away for 26 s.
A voter that has a lease now says if it has not joined, or if two ballots in a row went unacknowledged. `status` shows that, and `/readyz` fails.
We did not ask the leader whose ballots it has had: a sound voter that is distant may get each head before it can vote.

**Tests.** `TestARestartCountsOnNoNodeThatIsReadyButDoesNoWork` and `TestAVoterSaysThatItIsNotCounted`.

**Cost.** A roll waits at each voter until the sequencers' name server has its new address. A disk that hung within the last few heads is not yet seen.
