# A damaged last frame passes for a torn one

A lead of the nightshift tester, a model, which the storage helper followed. It is no bug.

`fsck` passes a sequencer whose last byte is flipped, and says that its last write is incomplete. It also passes files that have lost their ends. Neither can be told from a power cut: a record that a frame was synced would itself be the last write.

Nothing rests on telling them apart. That disk is an old one, and every sequencer starts as if its disk were. It takes the best log of enough peers before it votes, and if all have lost the frame, the cold start asks the cells.

We killed every node under load, flipped that byte, and started them again, 56 times on real processes. None of 1,877 confirmed saves was lost.

| Sequencers damaged | Starts | Went on by itself | Needed a `reseed` |
| --- | --- | --- | --- |
| One of three | 8 | 8 | 0 |
| The only one | 16 | 11 | 5 |
| All three | 32 | 19 | 13 |

Of those 18, the log had halted in 15 and was waiting for the cells in two. In one, with all three damaged on a very busy machine, not every replica was serving after 20 s, and `status` gave the log no reason. We did not keep its logs, and it did not repeat.
