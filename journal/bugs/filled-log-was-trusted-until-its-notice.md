# Nothing was checked between a fill and its notice

**Class 1** (rescue/06, tools/02) and **2** (rescue/07), and the lead about a corrected URL. Found by the testers of recovery and of the operator's tools, both models.

**How it showed.** Signatures take days, and the old log may come back meanwhile. An erasure then reported success, and step 7 made the filled log's copy current. Step 7 also abandoned a running log, ignored
better copies, and published URLs that had since been corrected. A move into the filled log froze a batch of accounts for good.

**Cause.** A filled log is in a state that no other code knew of: it holds copies of labels that never left. The gate skipped their erasure, the move assumed that it was empty, and `Fill` returned at once when its progress had a notice.

**Fix.** The record `filling` is now known to all three.

- An erasure passes the gate of a log that has the record. A sealed log's erasures are written to such a log too, as well as to the running one that it is about to replace.
- `migrate start`, its dry run and `resume` refuse it, and name the way on. A move that was under way, and comes back with its log, is held by its movers, which may now read records.
- Until the notice is recorded, each run checks again that the abandoned logs are stopped, and takes the target's URLs anew. Copies that are named must open, and none may hold a later update.

**Why the gate may open.** It stops an erasure in an ordinary move because a second version would make the mover's repeated copy differ. A filled log is never moved into, and a repeated fill only counts such a label as diverged.
An erasure that comes before the record is in the trail when the fill reads it, or else it met the stopped log and did not succeed.

**Tests.** `TestAnErasureWhileTheNoticeIsBeingSignedHolds`, `TestAFullTargetIsCheckedAgainBeforeItsNotice`, `TestALogThatARecoveryHasFilledCannotBeMovedInto`,
`TestAMoveThatComesBackFreezesNothingForALogThatWasFilled`.

**Cost.** One read of a record for each batch of erasures while a log's gate is shut, and one in each period for each mover while the fence advances. Not measured.

**What our first fix missed** (commands/01, 02, 03, class 1, found by the tester of the commands, a model).

- We had left out the copies that are only found under `nodes/`, since they are later than the end whenever a head was chosen. The fill now keeps which heads were chosen, in a file beside its progress, and the rest are compared.
  Later heads that add no value stop nothing.
- A trail that arrived after the fill was read and ignored. That file also lists the erasures that the fill knew. For any other that the target did not take itself, the same ends are read again, and each copy that equals a covered value is erased.
  A fill that is resumed does the same. `TestATrailThatComesAfterTheFillIsApplied`.
- Opening the gate gave a fill's copy a second version, which made it look moved. So when that fill was overruled, its mark outranked a later sign-up in the old log. Such a label is now dropped too, and its mark covers only
  what is older. `TestAnErasureInAnOverruledFillCoversOnlyWhatCameBeforeIt`.
