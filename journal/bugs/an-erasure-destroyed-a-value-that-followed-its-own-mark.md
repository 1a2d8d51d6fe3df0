# An erasure destroyed a value that followed its own mark

Found by reading, and then shown by a test.

**How it showed.** `erase` marked a label in the old log. The owner saved again, and the value moved before the command reached the new log. The command destroyed it there, and exited with 0.
So it did if the mark moved first and she saved in the new log, which the first test had missed.

**Cause.** The second look asked only whether another attempt had run. An attempt did not know its own mark, which a move leaves behind.

**Fix.** An attempt's mark has one opening for each label, in every log. A replica then knows a mover's copy of it. Before a second look destroys a value, it searches the earlier logs for that mark.
If the label has left a log that has the mark, or the value is the one that is on its way from there, nothing is written. The record then covers no version in the later log.

**Argument.** A log marks only a label that lives there and is not frozen, and the fence never goes back. So every mover's copy is of the mark or of something after it.
A copy with another opening, of a label that has not left, is a stale one from a cancelled fill or a fork, and is still destroyed. The copy is read before the earlier log, so a copy in flight is that log's last value or has its tombstone.

| Option | Verdict |
| --- | --- |
| The replica says in its reply that it marked the label | Replicas of 0.7.0 do not, and a reply can be lost. |
| Compare the tombstone's entry with the head of the reply | A mark and a move can both fall within one slow batch. |
| **Search for the mark** | Chosen. It needs nothing of a replica. |

**Cost.** A label that needs a second look costs about two more searches in each earlier log. During the roll from 0.7.0 that is every label. If an earlier log is silent, the erasure of such labels fails in the later log too, and must be repeated, as the silence already required.

**Tests.** `TestAnErasureKeepsAValueThatIsSavedAfterItsMarkAndMoves` has six orders, against replicas of both releases, and all twelve failed before the fix. `TestErasureSeeds` now stalls attempts between the logs.
Without the search, 3 of its seeds 0 to 3 fail. On real processes we stopped the command after its mark: the value was lost before the fix, and is kept with it.

**Our first fix was partial.** In seed 83000037 a write's reply was lost, the mark moved, and the repeated write destroyed it in the old log. A replica of 0.7.0 does not know the mover's copy.
The second look now also reads the label's first version in its own log, or goes back from a value that a write has kept. `TestAnErasureKnowsItsMarkAfterALostReply` failed before that.
It still lost the value if the owner saved twice, until [a later fix](a-repeated-write-destroyed-an-erasures-mark.md).
