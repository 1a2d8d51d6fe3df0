# A new device took a missing copy for no account

Case forks/04, class 1. Found by the forks tester, a model.

**How it showed.** The new log lacked a label whose tombstone promised a copy. Contacts raised the alarm, but `Own` on a new device said
that there was no such account, and `Update` offered version 0.

**Cause.** A device that has not seen the old value was excused from comparing the copy, and with it from noticing that there is none.

**Fix.** An absence after a tombstone that names a size is an alarm for any device. The search asks for a head of at least that size, so an
honest log cannot show one. Once it is acknowledged the owner can write, as before.

**Test.** `TestANewDeviceDoesNotTakeAMissingCopyForNoAccount`.

**Cost.** None.
