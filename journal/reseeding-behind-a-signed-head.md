# Reseeding behind a signed head

The sequencers sign head N+1 and are lost. The voters hold its epoch, but none of them still has the head. Who else may have it, and what does `reseed` do?

| Holder | Before | Now |
| --- | --- | --- |
| A lookup server or a phone | [The leader keeps it, and compares](bugs/an-honest-reseed-halted.md). | The same |
| A witness | [`reseed` refused](trying-the-last-fixes-on-real-processes.md#the-refused-reseed), and sent the operator to a recovery. | The seed holds its root. |
| A follower cell | `reseed` said to let the cells catch up. They never would, since no voter pulls from a follower, so the operator had to empty the cell. | The seed holds its root. |
| A follower cell that also has epoch N+2 | The same | That epoch is retracted first. |

We found the last two rows by listing the holders. They once needed the loss of a voting cell too. Since lookup cells pull from the sequencers (a0cd9519), losing the sequencers is enough.

## Options

| Option | Verdict |
| --- | --- |
| Let the head pass, and have the leader put off its ruling, as for a lookup server's | Not built. The leader knows the head only while that witness answers. If it then loses its disk, the other two reserve whatever the cells vote for, and a head that `reseed` saw is outvoted. |
| Have `reseed` finish the head itself | Not built. A witness lacks the partitions' states, and the voters would need a second way to get a head. |
| **Put the root in the seed** (`Snapshot.Foretold`) | Chosen. It needs version 4 of the snapshot, which is written only until that head is signed again. |

## The argument

The rule is that a node which holds a signed head that the sequencers lack halts the log.

1. `reseed` sets `Foretold` only from a head whose signature it has verified, whose size is N+1, and while the voters agree on a pending epoch. Two such heads with different roots, a larger head,
   or a head with no pending epoch are refused as before. Every replica and witness must still answer.
2. `Judge` spares exactly one more pair of size and root, which is that one. Any other head of size N+1 at a witness or a voter halts the log as it did.
3. The sequencers do not lack that head in any sense that matters, since they can sign no other. The state machine refuses roots that give another, whoever leads. The leader checks first, before it asks
   any witness to reserve, and halts. So the log has either that very head or no further one.
4. Until then it grants no lease, as with any inherited epoch, so no server takes N for the latest size.
5. Two runs of `reseed` may differ, if the witness loses its disk between them. The seed with the root has the later index, so sequencers that start together adopt it.
   If that seed misses the start, the log is as if the witness had lost its disk before either run.
6. Epoch N+2 is retracted only if every voter says that it lacks it, and no witness has reserved or holds its head. Those are the conditions for any epoch that can have no head.

If the cells' epoch is of another branch, the log now halts after its start, where `reseed` used to refuse. Nothing is signed either way.

## Tests

`TestReseedingBehindAWitnessSeeds` and `TestAReseedSignsAgainAHeadThatOnlyALookupCellHas` passed seeds 90,900,000 to 90,900,023, under traffic.
`TestAReseededLogHaltsBeforeItOutvotesTheWitnessThatHadAnotherHead` is the case that rules out the first option.
With the comparison taken out, that log signs twenty heads past the one that it was shown. With the old inquiry, the other two tests are refused.

On real processes, we stopped the witness so that an epoch with twelve updates waited for its head. We killed the replicas that were to miss the head, let the witness go on, and emptied the sequencers.

| Holder of the head | Before (the parent of 47446743) | Now |
| --- | --- | --- |
| The witness, with the only cell that had it emptied | Refused | Reseeded, and all twelve were found. |
| A lookup cell, with a further epoch. All twelve phones had been told that their updates were saved. | Refused | Reseeded, and all twelve were found. |

Each was one run. We did not try a final head or a signer in these cases.
We also did not check that a recovery would have lost the epoch. It is given the witnesses' roots, so perhaps it would not.
