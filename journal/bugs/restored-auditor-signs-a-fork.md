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

## The independent reader's verdict

The helper for storage in the third session, a model that did not write the proof, tried to refute it. **It holds for a snapshot,** and needs no more than its two premises: a node that is given the same inputs signs the same bytes.

The case itself restores by copying files, which does leave a trace. [An attempt at the sequencers](a-stale-witness-cleared-a-fork.md#the-independent-readers-verdict) made it pass, but stopped every honest copy of a cluster too, and was not landed. We also weighed that test in the auditor alone.

| An auditor whose file is a copy waits for its operator | Why not |
| --- | --- |
| Always | An old disk must catch up by itself, and does so safely while a replica remembers. |
| If no replica recalls a later head than the copy's | That passes the case, which copies a stopped cluster. In a backup of a running one the auditor's file need only be read a second before the replicas'. |
| If the log has a gap in its timestamps after the copy's head | It needs a limit for the gap, a mark that outlives a restart, and a new step for the operator. |

None sees a snapshot. None keeps the log from forking either, and phones take the second branch under the last common head for `max_auditor_lag`, which is a day by default. So each would mend the script far more than the bug.
A counter in hardware, or a hypervisor's word that a machine was restored, is memory outside the snapshot, but no machine is sure to have one, and neither sees a volume that is put back.
