# A late erasure either leaked a value or lost a key

Found by a tester of 0.6.0, a model, as admitted/05, and known before as K44.

**How it showed.** A recovery lacked an erasure, and the owner then saved a new key. The operator could only leave the erased value readable, or destroy the new key too.

**Cause.** An erasure destroys all of a label's values.

**It is open: the fix was undone.** In d2fbf63b, `erase --sparing-later` destroyed the values, added the mark of erasure, and saved the current value again, all in one write. Its tests and the outside script passed.
A second tester, a model, then showed three faults, each silent where the old bug at least asks:

1. Running the command twice destroyed the spared key. 3efc26a7 mended that.
2. The value that it saved passed for the owner's, and so took `Reverted` off a key that was known to be replaced.
3. The erasure's record did not say what was spared. A recovery from an earlier backup destroyed the key, against our argument that it would keep it.

Another attempt needs to refuse a flagged value, and a new format of record that names the spared version.

**Test.** `TestTheRepeatOfALateErasureSparesALaterValue`, an expected failure.

**Rejected.** Erasing only up to a version would leave erased versions with no mark after them, which changes what phones must accept.
