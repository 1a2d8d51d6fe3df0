# A late copy was no alarm if a log retired and came back

N3, class 1. Found by the search for dishonest logs, at seeds 781,693 and 921,880.

**How it showed.** A copy came later than its tombstone said, so a contact was told that the label was absent. The owner slept until one of
the two logs had retired. That log came back, and the owner read it and raised no alarm.

**Cause.** The check needs the tombstone's size and the entry that added the copy, and was made only if they were read in that order with
both logs up. In the first seed the copy was read first, by a recap that gives no position. In the second, skipping the copy's log
overwrote the rule that it was due.

**Fix.** Whichever fact comes first is kept on the other's track, and the second is compared with it. A device asks for the exact position of
a copy whose tombstone it has yet to read.

**Argument.** An honest mover writes the tombstone after it has seen the copy at the size that it names, so no order of reading makes this
alarm false. Each fact is stored in the commit that reads it, and a track is dropped only once its log is read to the end.

A device that read such a copy under an earlier release has no position, and its history stays unverified.

**Tests.** `TestALateCopyIsAnAlarmOnceARetiredLogIsBack`, and `TestSeedsThatOnceHidALie`, which plays both seeds.

**Cost.** For a device that slept through a retirement, one update's proof in place of a recap. Not measured.
