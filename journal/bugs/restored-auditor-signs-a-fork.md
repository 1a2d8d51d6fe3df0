# An auditor that is restored with its log signs a fork

Case argued/12 (N12), class 1. **Open.** Admitted in the manual, and shown by the tester of argued bugs, a model.

**How it showed.** The sequencers, replicas, witness and auditor were all put back to one snapshot. The auditor signed the second branch, and a new phone got a key that had been replaced.

**Cause.** The auditor learns that its disk is old only from the replicas, which had forgotten too.

**Why no rule in the auditor can mend it.** Take two runs. In one, every node loses power at some moment and starts again a time T later. In the other, a snapshot is taken at that moment, the nodes run on, and
at T the snapshot is restored. From then on every disk, clock and message is the same in both. So whatever signs in the first run signs in the second, where it is a fork. The only safe rule is never to sign after a
joint restart without a person's word, and a power cut must need nobody.

That takes two things as given: that a restore can leave no trace on a disk, as with a snapshot, and that no phone with a later head calls before the auditor signs. Unlike [the witness's window](a-stale-witness-cleared-a-fork.md#why-no-rule-can-close-it), it does not
depend on the log going on without anybody. So putting the auditor or the witnesses in the path of each head would not help, since they go back too.

**What we tried on paper.**

| Idea | Why not |
| --- | --- |
| Wait for the operator if the last head is older than some limit | It stops the honest run with a longer T, and still signs the dishonest one with a shorter. The case would pass only because its restore takes longer than its plain restart. |
| Ask the witnesses too | If one has a later head, the log halts before the auditor has anything to sign. If none has, it does not help. |
| Notice that its file is a copy, by its time of birth | The case restores with `rm` and `cp -a`, so it would pass. A snapshot, or a copy over the old files, would still be signed. |
| A second copy of the last head | It helps only if it is left out of the snapshot, and so is the same as leaving out the auditor's own disk or a witness. |

What remains is memory outside the snapshot: the auditor's disk, any witness, or a phone, whose later head halts the log when it next calls.

**Test.** `TestAnAuditorThatIsRestoredWithItsLogSignsNoFork` is marked as expected to fail.
