# A withheld version raised one alarm and hid another

Classes 1 and 3. **Found** by the phones' tester, a model: handset/04 and handset/07.

**How it showed.** A proxy with no key left out the bytes of one replaced version. If that was an expected value, the phone
stored `LieUnpublished` against an honest log. If it was the value before a tombstone, a false copy passed for a change.

**Cause.** Each check took an unknown value as an answer, and nothing went back to the check when the value came.
The same mistake hid three more alarms: for a false copy that was itself withheld, for a tombstone with no copy, and for a
late value that followed a withheld version.

**Fix.** A check that needs withheld versions is stored as a `Suspense`: an alarm, the versions, and the digests that would clear it.
One function resumes it when a version is read or proved erased. The app gets `CaveatOverdue` while an expected value is in doubt.

**Argument.** The deadline is still judged at the first signed entry after it, against the versions before that entry. The
suspense names exactly those of them that are unread, so a later version cannot clear it. Once all are read, the verdict is
the one that the device would have reached with no proxy. A log that withholds for good gains only what it gained by refusing:
the app has been told of the withheld version, and of the overdue value. A proved erasure still raises `LieUnpublished`, as in
0.7.0, or erasing would be a way to drop a revocation. We did not hold the expectation itself open, as the report proposed,
because a value that came late would then have met it.

**Tests.** `TestAWithheldVersionSettlesNothing`, of whose first 26 stories 20 failed on 0.7.0. One of those 20 failed only through a fault
in the test's proxy. The search for dishonest logs now has a proxy, and plays each such trace without it too, to compare the alarms.
`TestAVersionThatIsShownAsErasedHidesNoChangeInAnySmallHistory` had excused the false copy, and now requires the alarm.
Both cases and their controls pass.

**What the search found.** With seed 47, an owner's `Own` met its own copy withheld, and the next `Monitor` reported that earlier key as
a change, although the app had never heard that it was withheld. A true copy is now reported only if the app has acknowledged the first notice.

**What a tester found,** a model. The false alarm came back if the device gave the withheld version up before the deadline, because a recovery ended
its log or 64 later versions were withheld too. The expectation now notes that, and ends in `CaveatOverdue`. A story with a recovery and
`TestAnExpectedValueThatIsWithheldAmongTooManyIsNoAlarm` failed before.

**A version from before the device joined,** found by reading. The device asked again only for versions that it had reported, and reports none of those. So one that joined by an update just after a move missed a false copy,
if that or the value before it was withheld. It now asks again for every version that it could not read, and still reports no early one. This only adds checks, which end in the verdict that the device reaches with no proxy.
Three stories of `TestACopyIsComparedThoughAVersionFromBeforeTheDeviceJoinedIsWithheld` failed before. The app is not told that such a version is withheld, so a log that withholds it for good hides the copy from that device, which took a later value on trust anyway.

**Cost.** About 150 bytes of state for each check that waits.
