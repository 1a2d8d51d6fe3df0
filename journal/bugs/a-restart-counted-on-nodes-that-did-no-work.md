# `--can-restart` counted on nodes that did no work

Found by the consensus tester, a model, as quorum/05 and quorum/06.

**How it showed.** It consented to a restart that stopped the log. One sequencer's disk hung, or one voter had not earned its vote.

**Cause.** It took each node's word that it was ready.

**Fix.** A sequencer counts only if its own head keeps up, which needs its disk. A voter counts only if it votes. Nodes of 0.6.0 already report both, so a roll is judged alike.

**Test.** `TestARestartCountsOnNoNodeThatIsReadyButDoesNoWork`.

**Cost.** None. A disk that hung within the last few heads is not yet seen.
