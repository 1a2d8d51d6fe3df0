# An erasure was forged in a backup

Found by a reviewer of this round's fixes, a model, on real processes.

**How it showed.** A current value in a backup was replaced by its commitment. The check passed, and after a recovery the account was erased, with no record of that.

**Cause.** Any value that did not open passed for an erased one.

**Fix.** A label's last value must open in some copy, be followed by a mark or a tombstone, or be covered by a record of an erasure. A log's own records must always open.

**Test.** `TestAValueThatVanishesFromABackupNeedsAnErasure`, which fails without the fix.

**Cost.** None.

**Rejected.** The reviewer suggested refusing every last version that does not open. A sound backup has one if an erasure came while it ran.

**What is left.** The same forgery still deletes a value that has moved on, since erasing one adds no version. That matters only if the log that it moved to is lost. `TestAMovedValueThatVanishesFromABackupNeedsAnErasure` is expected to fail for it. No fix has been tried. The likely one demands a record there too.
