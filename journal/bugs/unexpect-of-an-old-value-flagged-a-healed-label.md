# Unexpect of an old value flagged a healed label again

**Found** by the tester of [an earlier fix](a-revived-key-lost-its-flag-once-the-distrust-ended.md), a model. An expected value lifted a distrust, and the device then chose another.
Much later it expected the first again and withdrew that, and its own current value was flagged.

**Cause.** `Unexpect` undoes a lifting that only `Expect` brought about. Values that the device chose meanwhile were not flagged, and so were never noted as sound.

**Fix.** While a lifting can still be undone, a chosen value becomes sound, just as it would with no lifting. So nothing is trusted that would not have been without the first `Expect`.

**Not chosen:** making the lifting final once the expected value turns up in a new version. `Expect` makes no request, so that version may be older than the call.

**Test.** `TestUnexpectOfAnOldValueFlagsNoneThatTheDeviceHasChosenSince`, which failed without the fix.

**Still open,** on the safe side: another device's later value is flagged in the same way. `TestUnexpectOfAnOldValueFlagsNoOtherDevicesLaterValue` shows it.
