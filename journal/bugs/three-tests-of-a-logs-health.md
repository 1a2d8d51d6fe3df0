# `status`, the movers and the seal judged a log's health differently

Class 3, and class 2 for a full successor. It has no case. The helper that reviewed the movers' test, a model, found it by reading.

**How it showed.**

- `status` called a log stalled only if its head was 30 s old by the operator's own clock, and most sequencers had run for that long. So it exited with 0 for ever while the sequencers were in a crash loop, and `migrate start` passed too. A clock 30 s fast made it refuse a healthy log.
- The movers and the seal counted a replica that serves but is not ready, which `status` did not.
- None of them knew that a log can be full. It signs heads, so the fence would have frozen labels whose copies were refused for good, and `status` exited with 0. One or two `partition_bits` too few are enough at 40 million accounts.

**Cause.** `status` had its own copy of the test, since it was thought unable to watch for a new head.

**Fix.** `internal/move/health.go` is the one test, and covers sealed logs too. Each server now says whether it is ready (`TestTheTestOfALogsHealthCountsOnlyServersThatAreReady`). `status` hands it the answers that it has, and lets it watch for a head for up to five seconds and a period, so an election is no outage. What is left in `status` only names
a cause sooner, when the sequencers say that they have halted or wait, or too few answer. It never passes a log that the shared test fails.

A full log is no outage to that test, since it must still be moved. `status` reports it apart. `migrate start` refuses a successor with no room for the labels before the old log names it, and the fence takes at most half of the room that is left.

**Read, and left.** A head can seem new because its holder was silent at the last look, or because the mover itself was paused. That passes for health for two periods and a second, as a log does that dies just after any look.

**Tests.** `TestAnOutageIsWhatALogCannotBear`, `TestAFullLogIsReported`, `TestRoomForAMove` and `TestAMoveThatMightNotFitIsRefused`. The last three set a census, since no test can fill a log.

**Cost.** `status` takes up to a period longer, and five seconds more on a log that has stalled for a reason that it cannot see. Meanwhile it asks the voters and lookup servers five times a second. Not measured.
