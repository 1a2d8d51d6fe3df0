# A device's first update stored no base

**Found** by a reviewer of [the fix for K58](a-call-that-sent-nothing-lost-its-base.md), a model. A new phone's `Update` died before it sent. The app then saved a revocation and repeated the first call, which revived the stolen key.

**Cause.** The note of a call lived in the label's account. A first update has no account when it begins, and removes the account again if it fails. `OwnNew` and a first sight of a sealed log also replaced the account without its notes.

**Fix.** The notes of an unowned label have a record of their own, which nothing monitors. Whichever call next owns the label takes them over. `Disown` deletes them.
The note's base is the last version that a lookup had shown, and then the call's own first sight. A repeat conflicts if the device joined the label at a later version than that base, or if the note has no base and another call has seen the label first.

**Argument.** A note only adds conflicts. One repeat still goes through unchecked: the device had never seen the label, and the repeat is its first sight. That value cannot be an edit of anything that the device verified, and the repeat does exactly what the first call would have done by waiting longer.
We considered a conflict there too. It would make every retry of a new device's refused update conflict, although nobody had written.

**Rejected.** Keeping the account after a failure, as the reviewer suggested, would leave a label that a wrong token can never monitor.

**Test:** `TestARepeatOfADevicesFirstUpdateRevivesNoKey`, which was an expected failure, and now has eight stories and three kinds of failure. `TestARepeatOfADevicesFirstUpdateIsSavedIfNothingCameBetween` is its control.

**Cost.** One more save for a first update, and a record for each label whose first update has failed. If another call is the device's first sight of an existing label, the repeat meets one conflict even if nobody has written.

**A tester, a model, broke the first version twice.** It looked only for a lookup in a log that was still open, so a repeat after a closing or a recovery had no base. And it took a move's copy for another device's version.
The note now has the value that was seen, wherever that was. Version 0 of a later log follows the base only if it is [a copy of that write](a-move-hid-a-revocation-from-a-first-update.md) and no recovery came in between. An app with no recovery keys keeps no digest of a lookup, and so meets one conflict after a move.
`TestALookupInAClosedLogIsTheBaseOfAFirstUpdatesRepeat` and the control's stories with a move failed before.

The tester also counted a lookup that proved the label *absent*, which has [its own entry](an-absence-was-no-base.md).

**Two needless conflicts** were found by a further tester, a model. `Disown` kept the value's digest without its version, so the value passed for one from an earlier log. And a lookup of an erasure was noted as a value, so its copy did not match.
`Disown` now keeps the version, and a copy is matched whatever its kind. The control's stories "after Disown" and "after an erasure" failed before.
