# `reseed` could not tell that its bundle was outdated

Class 1. Found by the tools tester, a model (tools/06).

**How it showed.** The sequencers' bundles came from a backup that knew one cell, and the cluster had since grown to three. `reseed` asked only that cell, which was behind, and the log forked.

**Cause.** The command does ask the running nodes for their revision. But the manual runs it from a sequencer's bundle, nodes told their revision only to people, and a refusal was taken for a node that is down. So the check did nothing.

**Fix.** Nodes also tell a sequencer. A node that refuses the question, as one of 0.4.0 does, fails the check, and the message points to the operator's folder. `reseed` needs an answer from every replica that the
bundle knows, so one with the later revision is always asked, unless all of those are outdated too.

**Test.** `TestASequencersFolderCanTellThatItIsOutdated`. The earlier tests of this check all used the operator's credential.

**Cost.** None.
