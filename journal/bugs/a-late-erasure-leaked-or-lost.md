# A late erasure either leaked a value or lost a key

Found by a tester of 0.6.0, a model, as admitted/05, and known before as K44.

**How it showed.** A recovery lacked an erasure, and the owner then saved a new key. The operator could only leave the erased value readable, or destroy the new key too.

**Cause.** An erasure destroys all of a label's values.

**The first fix was undone.** In d2fbf63b, `erase --sparing-later` destroyed the values, added the mark of erasure, and saved the current value again, all in one write. Its tests and the outside script passed.
A second tester, a model, then showed three faults, each silent where the old bug at least asks:

1. Running the command twice destroyed the spared key. 3efc26a7 mended that.
2. The value that it saved passed for the owner's, and so took `Reverted` off a key that was known to be replaced.
3. The erasure's record did not say what was spared. A recovery from an earlier backup destroyed the key, against our argument that it would keep it.

**The second fix adds no version.** `erase --sparing-later` destroys the versions below the current one, by the write that stores already apply to a label which ends in a tombstone.
We had rejected that, in the belief that phones need a mark after erased versions. They need only a later version.

**Argument.**

- *What is kept.* A value is spared only if it was saved as a second or later version, in the last filled log or one after it. So it is no copy of the erased value, and no value that a recovery has flagged.
  It is kept in that log and all later ones, also as the version before a tombstone, so a move beside the command loses nothing. Earlier logs erase the whole label.
- *What is refused.* A first version, a value from a sealed log, and one of which a later log has a different copy. A log that is sealed meanwhile fails the command, and records nothing.
- *Fault 1.* With the flag, a current value is destroyed only if a missed erasure is shown to cover it. Records that cannot be read fail the command.
- *Fault 2.* No version is added, so no flag, revision or conflict changes.
- *Fault 3.* Before any log is asked, the record says that it covers nothing of that label in the sparing logs. Each log that answers then sets the end just before the kept version.
  Both use the field `sooner`, which 0.6.0 reads alike, so there is no new format.
- *A roll.* A replica of 0.6.0 cannot parse the new intent, and so destroys nothing.

**A tester, a model, found two faults in that.**

- A key that was saved while the command ran was destroyed, since a label that had only the copy got a plain erasure. Each label's erasure now names the one value that it gives up, and the replica keeps any other last value, in the same compare-and-set.
- A log that was filled in the middle of a move has second versions from before the fill, and one was spared. In the filled log, the version must now come after the fill. `TestAValueThatAFilledLogHadBeforeItsFillIsNotSpared` shows it.

**Tests.** `TestTheRepeatOfALateErasureSparesALaterValue` was the expected failure, and now says the flag, since plain `erase` cannot tell a repeat from a new request to erase everything.
`TestASparedValueOutlastsMovesAndRecoveries` runs twenty orders of a save, a move, a seal, a backup and the repeat, searches the disks, and then recovers.
The case's report asks for the flag to be added to its script, and a copy with only that change passes.

Most of the refused values [are now spared too](a-sparing-erasure-refused-later-keys.md).

**Cost.** If the owner saved several values after the recovery, only the last is kept. Other erasures do no more work.

**A fault of that repair.** A third tester, a model, cut off the filled log, so that only the next one took the erasure. The repeat then saw a label with no value, and spared every log's last one, which in the filled log was the erased value. It exited with 0.
Such a label is now spared only from its home on: `TestTheRepeatOfASparingErasureThatOnlyTheNextLogTookLeavesNoValue`. No tester has tried that change.
That tester's other find has [its own entry](a-sparing-erasure-went-by-bytes.md).
