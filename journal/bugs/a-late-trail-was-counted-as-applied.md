# A late trail was counted as applied while its values were served

**Class 1,** and in no release. The reviewer of ea62151e and f0e0a78a, a model, found it by reading [their argument](a-trail-that-came-after-the-notice.md). The first two ways were shown on a deployment of `init` and `node`, each with a control, and the third in simulated time.

**Verdict.** We found no way in which those commits destroy a value that was saved since, unless `--erasure` says so. f0e0a78a is sound: of the second plan only the erasures are used, and the theft decides none of them.
But the argument shows only that what is erased may be. It never shows that all is erased before the entry counts as applied, and in three ways it was not. `recover` and `erasures` then both exited with 0.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The repeat is also given a later copy, such as the dead log's own disks. | The latest copy is the one that is read, and it has erased the value. With no bytes to compare, the label was skipped. | The command reads the new log's first version, and erases it if the fill wrote it. |
| The revived value moves on, and the filled log is then `--lost`. | Only a copy of the filled log raised the question. The value in the target looked like any that a move brings. | The run stops, and says to erase the labels again. |
| The command dies between two of its files, and a later recovery uses a backup from before the repeat. | The list of applied erasures was saved before the head from which it holds. | That head is saved first. |

**Argument for the first,** which is the only one that erases more. The label is in the source as of its end, no later source has it, and the trail covers that version. So the fill either wrote that version, or found one there.
One that it found is older than the record that begins the fill, since no move follows that record, and a label that the old log has is no sign-up. A first version after that record is therefore the covered value, whatever its bytes.
The erasure still carries the bytes that were read, so a later version spares it as before. That the copy has erased a value is not enough alone, since a thief can erase too.

**The second** cannot be applied, since with both copies lost nothing lists the labels. It is asked only if the target had labels before its first run, which the fill now notes.
Our first version refused before any write. Its way on did not work: a log takes no erasure while its predecessor is dead, until a fill has begun. So the run fills first and then stops, as it does for a label with a later value.
That also showed the dry run to be wrong in saying that a failed erasure which is named "is applied in full". A label that had moved keeps its value until step 9 repeats the erasure, and the dry run now says so.

**Two leads, both class 3,** went with it.

- The dry run of a repeat named no label, and passed where the real run stopped for a later value. It could not look, since the look was a write that only compared. Both now share one search that only reads.
- `--erasure` took an ID that the trail lacked. An operator who had yet to copy the file got exit 0, and the value stayed. It is refused.

**One false refusal,** class 3, was shown on real processes too. After a second recovery from a backup that lacked the first notice, the repeat asked for copies of a log that the fill had never read.
The fill had known from the folder's notice that the backup was whole, and its own notice had since replaced that one. The repeat now goes by the same notice as the fill: `TestALateTrailIsAppliedAfterARecoveryFromABackupThatPrecedesItsNotice`.

**A lead that we left.** A colleague's folder from between two recoveries gets the second notice from `notice trust`, `retire` or `init`, without that recovery's trees. If he publishes before step 8 is done, phones follow it with the caveat that their heads are unproven.
That is true, no value is wrong, and it ends at the first `Monitor` after step 8. We tried removing the earlier notice instead. The phones then stayed on the dead log, and would until a new release if that folder were the only archive left, so we took it back.

**Tests.** `TestALateTrailIsAppliedFromACopyThatHasErasedTheValue`, `TestSuchACopyDestroysNoValueThatWasSavedSince`, `TestALateValueThatHasMovedFromALostLogIsNotPassedOver`, `TestALateTrailNeedsNoCopyOfALostLogThatNothingHasMovedFrom`,
`TestALateTrailLosesPowerAtEachWriteOfItsProgress`, `TestADryRunNamesWhatALateTrailWouldErase`, and on real nodes `TestATrailThatIsBroughtAfterARecoveryIsNamedAndApplied`. `TestRecoverySeeds` now gives half of its repeats the last disks too.
Without the first fix only 1 of 500 seeds fails, and the seeds reach neither of the others.

**Its own review.** The storage helper, a model, tried five ways to get a first version after the fill's record that is not the fill's. One is left: a mover of the dead log, kept running against step 1, copies a value from after the chosen head just as the fill begins.
That value is erased only if the trail covers the label and the copy has erased it. We changed nothing for it.

**Runs.** Each of the eight causes, with both halves of the one for a new log that died, on `init` and `node`, with one sequencer and one replica for each log. Each had a colleague's trail after step 9, a repeat, a new sign-up and a second recovery. All nine gave the right values and warnings.
They passed again on 5ddf17cf, after the fixes below, with the 24 cases of this section and seeds 7,050,000 to 7,051,499. So did 8,500 other seeds from 7,000,000 up, on four commits before it.

**Cost.** One question for each covered label of a repeat, where the comparison went in batches, and one for the target's census. The dry run asks them too. Not measured.

## What its tester found

The stragglers tester, a model, showed nine more on real processes. Release 0.4.0 passes 01 and 07, and cannot apply a late trail.

| Case | Class | It showed | Fix |
| --- | --- | --- | --- |
| 01 | 1 | A revived value moved to a log that a second recovery then filled. A third copied it unasked, since it was older than that fill. | Such a version is asked about if both fills lacked the erasure. |
| 02, 03 | 1 | After exit 0, a lookup server that was cut off served the value for its lease, and a sealed log for 5 s, or for good if cut off. | Once the notice is recorded, an entry counts as applied only when those servers have confirmed. |
| 04 | 1 | The second fix above asked nothing if another folder or 0.4.0 had made the first recovery. We had left that as a limit. | The notices tell of that fill, which may then have lacked any earlier erasure. |
| 05 | 1 | The trail was applied to a source that came back after the next fill. Its first version was then gone, so nothing was asked. We had thought of it, and wrongly judged it impossible. | A first version that the source has erased, and that a late entry names, is erased in the target. |
| 06 | 3 | In a local cluster, a repeat that stopped left the sealed log stopped, so the `erase` that it advised failed. | The nodes are started again. |
| 07 | 1 | A second recovery erased a revived value that had moved to its target. A third, from a backup of that target from before the fill, brought it back. | In a copy from before a fill's end, the moved labels lack all that the earlier fill did. |
| 08 | 1 | The folder that made the last recovery noticed no late trail for a log that another folder's recovery had left. | It reads the earlier notices too. |
| 09 | 1 | A sealed log served a revived value from exit 0 until step 9. | [It reads past the dead log](a-sealed-log-stopped-at-a-dead-one.md). |

**Argument.** 01, 04, 07 and 08 only ask more. 02 and 03 only wait. 05 erases what a first fill from that copy would have written as erased, under the same condition as the first fix above.

The storage helper, a model, read these fixes and found no fault. With 08, an incomplete erasure that missed the new log can be named as late until it is repeated.

**Tests,** in that order: `TestALateValueThatMovedBeforeAFillIsAskedAbout`, `TestALateTrailIsAppliedOnlyOnceEveryServerHasConfirmed`, `TestALostLogThatAnotherFolderFilledIsNotPassedOver`,
`TestALateTrailThatReachesASourceAfterTheFillReachesItsTarget`, `TestALateTrailThatStopsLeavesASealedLogRunning`, `TestABackupFromBeforeAFillLacksWhatThatErasedOfTheMovedValues`
and `TestALateTrailIsNoticedThoughAnotherFolderMadeTheRecoveryBefore`. The seeds reach none of them.

**Cost.** One call to each of those servers. After a recovery by 0.4.0, `--lost` in a move names every erasure from before it.

**What is left.** Up to step 7, `recover` waits for no server's word, since a silent one must not hold up a notice. A server that is cut off then keeps a value that it already served, until its lease ends or, if its log is sealed, until it can read the new log.

Eleven class 1 cases in one review, after five in the last, say that this design is too intricate: it infers from positions which values an earlier fill wrote. Expect more in chains of two or three recoveries with moves between.
