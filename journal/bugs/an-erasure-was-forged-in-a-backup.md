# An erasure was forged in a backup

Found by a reviewer of this round's fixes, a model, on real processes.

**How it showed.** A current value in a backup was replaced by its commitment. The check passed, and after a recovery the account was erased, with no record of that.

**Cause.** Any value that did not open passed for an erased one.

**Fix.** A label's last value must open in some copy, be followed by a mark or a tombstone, or be covered by a record of an erasure. A log's own records must always open.

**Test.** `TestAValueThatVanishesFromABackupNeedsAnErasure`, which fails without the fix.

**Cost.** None.

**Rejected.** The reviewer suggested refusing every last version that does not open. A sound backup has one if an erasure came while it ran.

**The second fix.** The same forgery still deleted a value that had moved on, since erasing one adds no version. A mark after the chosen head was as weak, since that head does not sign it.
So we removed both exceptions, and added none: only a record accounts for a value that a recovery needs. It does not need one whose label is in a later source, or has moved to the target. A first draft lacked that rule, and two earlier tests showed it.

`TestAMovedValueThatVanishesFromABackupNeedsAnErasure` and `TestAValueThatIsGoneWithNoRecordIsGivenUpOnlyByName` fail without it. The second takes both ways on.
The cost is that a true erasure whose record is lost now stops a recovery, until the operator brings that record or erases again.
