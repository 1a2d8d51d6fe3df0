# `init` asked a dead log whether the one before had retired

Found by a tester of 0.7.0, a model, from a lead on the list of known bugs.

**How it showed.** One change took out a retired log and its successor, which a recovery had left. `init` exited with 3 for ever, since the dead successor did not answer.

**Cause.** The record of the retirement was read with the layout from before the change.

**Fix.** `init` first asks only the later logs that stay, to which a recovery carries that record. It asks those that leave only if that shows nothing.

**Test.** `TestARetiredLogGoesTogetherWithItsDeadSuccessor`, which failed without the fix. The tester's script passes.

**Cost.** A refusal takes a second round of reads.
