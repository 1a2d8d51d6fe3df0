# A found mark ended an erasure before its value

Class 1, in no release. **Found** by the tester of the erasure fixes, a model, on real processes, in three runs of three.

**How it showed.** In a roll, an upgraded replica marked a label and died before it replied. One of 0.7.0 refused the repeated write. `erase` exited with 0, and lookups said that the label was erased.
A later recovery from a backup then served the erased value, and asked nothing.

**Cause.** [The fix of half an hour before](a-repeated-write-destroyed-an-erasures-mark.md) taught a look to find such a mark. No reply had then said where the erasure ends, so the record took the default: before the log's first label.
That is right only for a log that got the label after its mark. That fix's test made no recovery.

**Fix.** The default is now the head that the log had when the attempt began.

**Argument.** A result lacks its end only if the first write was refused by a replica of 0.7.0. That write marks a label only if no value has been added since the start, so the start covers every value before the mark.
The start was read before any write, so it covers no value after the mark, and no mover's copy of one. If the start is unknown, that write marks no label that has a value, and the earlier default holds.

| Option | Verdict |
| --- | --- |
| End at the mark's own entry | A search proves no version's entry. |
| Send another write, for its reply | Any write that 0.7.0 accepts may destroy a later value. |
| **End at the start** | Chosen. It costs nothing. |

**Test.** `TestARecoveryHeedsAnErasureWhoseMarkWasOnlyFound` recovers from a backup before the mark, which failed without the fix, and from a copy with a later value.
