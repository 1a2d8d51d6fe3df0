# Short calls repeated a busy log's work

**Found** by our own tests, as K13. With 30 s for each call, a busy log answered seven times as much before monitoring succeeded.

**Cause.** Each call monitored the owned labels and the logs' records from the start.

**Fix.** After a busy log has put `MonitorWithin` off, the next call in that process resumes its passes. Over four seeds that takes 170 to 201 answers in 300 runs, against 828 before and 116 with no refusals. Asking for every seal again took up to 222.

**Argument.** The calls together do what one long call does. Each still makes a request of every open log, so its view is current. An ownership's progress is dropped if that view has a later distinguished entry, or the log is known to be sealed. Each owned value is searched for again, so no version goes unreported. The seal is not asked for again only where such a search is made, and that finds a tombstone in an honestly sealed log. The first call after a success asks for everything.

**Test:** `TestShortCallsKeepWhatABusyLogHasAnswered`, which was an expected failure, and `TestACallAfterAPostponedOneMissesNothingSince`.

**Cost.** A successor that is declared between the two calls may be learned of one call later. A new process starts afresh.

**The argument was wrong where a label has left the log,** as a reviewer, a model, showed. The resumed call kept the earlier call's word that such a label, or one of the log's records, had no new version. So it succeeded over a version after a tombstone, and only the next call raised the alarm.
A resumed call now searches for each of those as its last step (`Pass.Renew`). If a hurried call runs out of time in that step, the next starts afresh, so no budget that was enough before is too short now.
`TestACallAfterAPostponedOneRaisesEachAlarmAtOnce` failed before, for that alarm and for a second successor. The fix costs a resumed call one more round trip for each open log, and no successor is learned of late any more.

| Tried, against the test's bound of 232 answers | Answers |
| --- | --- |
| Ask for new versions at the start of every resumed call | 521 |
| Ask for them as the last step, by a descent or a recap, which a busy log puts off | 269 to 506 |
| Ask as the last step, by a search alone, which also proves the answer | At most 181 in 40 runs |
