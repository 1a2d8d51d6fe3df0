# A device's first update stored no base

**Found** by a reviewer of [the fix for K58](a-call-that-sent-nothing-lost-its-base.md), a model. A new phone's `Update` died before it sent. The app then saved a revocation and repeated the first call, which revived the stolen key.

**Cause.** The note of a call lived in the label's account. A first update has no account when it begins, and removes the account again if it fails. `OwnNew` and a first sight of a sealed log also replaced the account without its notes.

**Fix.** The notes of an unowned label have a record of their own, which nothing monitors. Whichever call next owns the label takes them over. `Disown` deletes them.
The note's base is the last version that a lookup had shown, and then the call's own first sight. A repeat conflicts if the device joined the label at a later version than that base, or if the note has no base and another call has joined first.

**Argument.** A note only adds conflicts. One repeat still goes through unchecked: the device had never seen the label, and the repeat is its first sight. That value cannot be an edit of anything that the device verified, and the repeat does exactly what the first call would have done by waiting longer.
We considered a conflict there too. It would make every retry of a new device's refused update conflict, although nobody had written.

**Rejected.** Keeping the account after a failure, as the reviewer suggested, would leave a label that a wrong token can never monitor.

**Test:** `TestARepeatOfADevicesFirstUpdateRevivesNoKey`, which was an expected failure, and now has eight stories and three kinds of failure. `TestARepeatOfADevicesFirstUpdateIsSavedIfNothingCameBetween` is its control.

**Cost.** One more save for a first update, and a record for each label whose first update has failed. If `Own` or `Monitor` is the device's first sight of an existing label, the repeat meets one conflict even if nobody has written.
