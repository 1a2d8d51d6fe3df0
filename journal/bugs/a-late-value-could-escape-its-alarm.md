# A late value could escape its alarm

**Found** by reading, as K19. A tester could not reproduce it. It needs a quiet log, in which just one entry after the deadline lacks the value.

**Cause.** The device judged lateness only by the answer about the version. That need not cover the entry before, if that entry is distinguished or holds the previous version.

**Fix.** It also goes by the times of the distinguished entries that owner monitoring checks, and of each entry that is proven to add a version. Each is signed, and holds no version that the device has not read.

**What no client can do.** An archive holds no labels. So a value that came late in a log which retired unread is reported as a change, with no alarm.
Take two such logs, one with the value a second before the deadline and one with it a second after. The phone sees only hashes of either, and the same copy in the next log. An alarm in the second would also accuse the first.
`TestAValueThatCameLateInALogThatRetiredUnreadIsAnAlarm` is the expected failure.

**One part of that could be mended.** A new account slept through a retirement, and its first value came late in the *next* log. The phone took that version 0 for a possible copy, and so raised no alarm.
But every copy precedes the record of the final head, so a version 0 after that record is no copy. The story `new monitor ?A migrate retire wait +A` in `TestExpectations` failed before.

**Test:** `TestALateValueIsAnAlarmWhereverItsEntryFalls`, which fails on 0.6.0.

**Cost.** No request.

A tester once saw an erasure hide this alarm. We could not reproduce that: `TestAnErasureHidesNoLateValue` passes on 0.6.0 too.
