# An edge kept one holder's damaged closing for good

Class 2, found by reading, and in no release.

**How it showed.** An edge cannot verify a closing, so it replays one only after two servers have given the same bytes. Both may have passed
the question on to one holder. Its damaged answer then reached every returning phone until the edge restarted, even after the holder was repaired.

**No wrong answer followed.** A phone verifies each closing against the final head that it holds, whoever delivers it. So the phone could not close the log, and accepted nothing false.

**Fix.** An agreement lasts for 30 s, and two servers must then reach it afresh. So a fault outlasts its source by at most that long. Having
servers say who computed an answer would need a new field in the protocol, and would not cover a fault that two holders share.

`TestADamagedClosingOutlastsItsSourceByAtMostALease` fails without the fix.

**A flaky test beside it.** `TestTheEdgeAnswersOnlyWhatCanNeverChange` took its cases in a map's order, and failed 7 runs of 500 before this change. It now sorts them.
