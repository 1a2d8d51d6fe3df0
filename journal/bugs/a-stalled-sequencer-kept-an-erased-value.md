# A stalled sequencer kept an erased value

Found by a tester of this release, a model. Class 3.

**How it showed.** `erase` exited with 0, and the key service then went down. The value was still in a sequencer's files 90 s later.

**Cause.** Only later epochs pushed a value out of the Raft log, unless the log halted.

**Fix.** A sequencer that has seen no head for 10 to 20 s trims up to the last erasure and writes its log afresh, as at a halt. It still trims only epochs that have their heads, and so are on most voting cells' disks.

**Cost.** One rewrite of the Raft log for each stall that follows an erasure. A cell that was down before the stall may have to fetch those epochs from its peers.

**Test.** `TestSequencersDropAnErasedValueWhileTheLogStandsStill` fails without the fix. Its first version asked the same of the replicas, which the simulated operator had not told to purge.
