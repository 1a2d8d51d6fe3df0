# A repeated write destroyed an erasure's mark, and the erasure then destroyed a later value

Class 1, in no release. **Found** by reading, after [the search for a mark](an-erasure-destroyed-a-value-that-followed-its-own-mark.md), and then shown in simulation.

**How it showed.** `erase` marked a label, and the reply was lost. The owner saved twice, and the command repeated its write. It destroyed her last value, and exited with 0.
We had listed this for replicas of 0.7.0 alone, which was wrong. This release's replicas did the same if she had also saved just before the first write.

**Cause.** A second look aims a write at one value. That write keeps any other last value and destroys what is before it, which here included the attempt's own mark. The next look found no mark, and aimed at the later value.

**The same mistake nearby.** In a cell with both releases, an upgraded replica could make the mark, and one of 0.7.0 refuse the repeat. The second look then read only version 0, so one save was enough to lose.

**Fix.** Before each aimed write, the attempt notes the first version that can become its mark. If a look finds that version destroyed and no mark of its own, the value may be a later one, so the attempt keeps it, in that log and in the next.
The command then exits with 3, and says how to make a new erasure. A look now finds the first version that is left, by bisection, in place of going back from the last.

**Argument.** A mark destroys all before it in the same write, and every write destroys a prefix. So the attempt's mark is the first version that is left, or it is gone. An aimed write marks only after the version that it was aimed at.
If the version after that one can still be read and is not the mark, no aimed write has marked the label, and what the look read may be destroyed as before. Only aimed writes of this attempt destroy its mark, and the record shows another attempt's.
The note is made before the write is sent, so it also holds if every reply from the earlier log is lost. The change only ever keeps more, and each value that it keeps is reported.

| Option | Verdict |
| --- | --- |
| Refuse to erase beside a replica of 0.7.0 | It stops erasures for a whole roll, and leaves the bug in this release's replicas. |
| The replica spares the attempt's mark | Replicas of 0.7.0 would not. |
| Send an aimed write only once | A replica also repeats it, to the holder and at each later head. |
| **Keep the value if the mark may be gone** | Chosen. It needs nothing of a replica. |

**Cost.** If an owner saves twice between a look and its write, the command keeps her value and exits with 3 at once, where it had looked twice more. A label that was erased before costs a look a few more searches, by the logarithm of its versions.

**Tests.** `TestAnErasureKeepsALaterValueThoughItsMarkIsGone` has five orders against both releases' replicas. Before the fix eight lost the value, and two did not report it.
`TestAnErasureKnowsAMarkThatAnUpgradedReplicaMade` lost it too. The simulation stands in for a replica of 0.7.0 by refusing the intent that it lacks.
`TestErasureSeeds` now repeats such writes. Without the fix, 2 of its first 10 seeds failed for the author, and 3 of 60 for a second reader on later code.

Seed 16 once showed a refusal that its check had not foreseen, with or without the fix. An attempt read the record of a failed repeat while that of the first attempt was out of reach.
It refused and erased nothing, as `judgeRepeat` intends, and 1b01a61d allowed that. The second reader found that this also excused a record lost for good, and that none of 119 seeds reached it any more. So the strict check is back.
