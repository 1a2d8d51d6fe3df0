# A copy says why it is out of step

## The problem

A label is erased, a phone writes it again, and it moves. The old log knew of the erasure, since the published version no longer opened. The copy had one version
and only its revision, so the new log called the conflict `written`. `publish --replacing` and the outbox example resolve those, and so brought the erased key back.
Both kinds of recovery forgot the erasure too. An outside script showed it for a move, and `TestALabelStaysErasedInEveryLaterLogUntilARowNamesThat` showed it for all nine pairs of a move, a lossless recovery and a lossy one.

**The invariant:** a label's conflict is `erased`, in every later log, until a row names its version.

## The options

| Option | Verdict |
| --- | --- |
| Mark an erased label's copy (`ErasedSince`) | Needed. Alone, it leaves every label that 0.6.1 has moved open to the bug, and also those that a replica of 0.6.1 hands to a mover in a rolling upgrade. |
| **Also mark the copy of a phone's write (`WrittenSince`), and take a copy with neither mark for erased** | Chosen. Forgetting is then safe. The price is a false `erased` for a published label that a phone wrote and 0.6.1 moved, once. |
| Have the publisher ask the earlier logs | Not built. They retire, and each conflict would cost a call to each. |
| Separate marks for erased and recovered, and for erased and flagged | Not built. `ErasedSince` can stand in for both: after a loss any label that no row has confirmed counts as recovered, and the row that resolves it always adds a version. |

The marks are values of `Publication.Versions`, so no format changes.

## The argument

- **One log.** An erasure raises the record's `Erased` past the published version. The exception is an erasure that is the label's first version, which wipes nothing. A phone's write on top of that carries the mark itself.
- **A move** copies the mark, or sets it from `Erased`. If the last value is the mark of erasure, the copy is such a first version, and needs no mark unless it has a revision.
- **A recovery** does the same, and also asks the trail, for an erasure that its copy of the log lacks. Flagging a value or distrusting a revision never replaces the mark.
  A thief's row overwrites the publication, so then any erasure of the label in the trail counts.
- **Only a row clears it,** since nothing else writes another publication, and a row must name the version of a label that is out of step.
- **Beside 0.6.1.** Its replicas store both marks, and take them for "out of step". Until they are upgraded they call such a conflict `written`, call a late row `stale` after a lossy recovery where we say `conflict`,
  and let a row with the same value leave a flag standing. Their moves drop the mark, which leaves a copy with neither.

**What is left.** Three kinds of label have lost the fact for good, if a phone wrote them after their erasure: one that never had a revision and that 0.6.1 moved, one that 0.6.1 copied in a lossy recovery, and one
that never had a revision, whose first version is an erasure, and that the phone wrote under 0.6.1, once it moves. Nothing in a replica tells those from a phone's sign-up. Their rows are still in conflict, and `keyferry erasures LABEL` knows.

## A wrong guess

The first version, "Keep a label marked as erased in every later log", had the mover's scan read version 0 of each label that a phone had written, to see if that was a mark of erasure. We took that for one more field.
But earlier versions lie in another file, in no order. One partition with five versions a label and no rows, on a busy machine:

| Scan, in ns a label | 60,000 versions, warm | 780,000 versions, one run |
| --- | --- | --- |
| 0.6.1 | 328, 343, 433 | 500 |
| Reading version 0 | 991, 994, 1,046 | 23,900, in its first pass |
| The label's front alone, with the mark set by the phone's write | 418, 432, 454 | not run |

A marked copy takes about eight more bytes on each voter.

## An import with no revision

Such a label was in step with no revision, so any late row replaced the imported value. Now a row with another value is in conflict. The rule is in `judgeRow` and not in the importer, so it covers what is already imported.
A row with the same value is taken, or the first publication after an import would have a conflict for every account. A late row that happens to have that value lets the rows after it follow, just as if there had been no import.

The reason is `written`. A reason of its own would need a new outcome on the wire, and a publisher of 0.6.1 refuses a whole reply that has one.

## A stale row fails

A restored source's revocation has a lower revision than its label, and was dropped with exit code 0 or status 200. Now the caller must allow stale rows.
We thought of excusing a stale row whose own file has the label's revision. But a log of changes that spans the restore has both that revision and the dropped revocation.
