# Nothing was checked between a fill and its notice

**Class 1** (rescue/06, tools/02) and **2** (rescue/07), and the lead about a corrected URL. Found by the testers of recovery and of the operator's tools, both models.

**How it showed.** Signatures take days, and the old log may come back meanwhile. An erasure then reported success, and step 7 made the filled log's copy current. Step 7 also abandoned a running log, ignored
better copies, and published URLs that had since been corrected. A move into the filled log froze a batch of accounts for good.

**Cause.** A filled log is in a state that no other code knew of: it holds copies of labels that never left. The gate skipped their erasure, the move assumed that it was empty, and `Fill` returned at once when its progress had a notice.

**Fix.** The record `filling` is now known to all three.

- An erasure passes the gate of a log that has the record. A sealed log's erasures are written to such a log too, as well as to the running one that it is about to replace.
- `migrate start`, its dry run and `resume` refuse it, and name the way on. A move that was under way, and comes back with its log, is held by its movers, which may now read records.
- Until the notice is recorded, each run checks again that the abandoned logs are stopped, and takes the target's URLs anew. Copies that are named must open, and must not reach a later head.

**Why the gate may open.** It stops an erasure in an ordinary move because a second version would make the mover's repeated copy differ. A filled log is never moved into, and a repeated fill only counts such a label as diverged.
An erasure that comes before the record is in the trail when the fill reads it, or else it met the stopped log and did not succeed.

**Tests.** `TestAnErasureWhileTheNoticeIsBeingSignedHolds`, `TestAFullTargetIsCheckedAgainBeforeItsNotice`, `TestALogThatARecoveryHasFilledCannotBeMovedInto`,
`TestAMoveThatComesBackFreezesNothingForALogThatWasFilled`.

**Cost.** One read of a record for each batch of erasures while a log's gate is shut, and one in each period for each mover while the fence advances. Not measured.

**A choice.** Copies that are only found under `nodes/` are not compared again. They are later than the end whenever a head was chosen, and step 7 is given no flags.
