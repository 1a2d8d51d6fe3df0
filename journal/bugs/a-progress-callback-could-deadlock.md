# A `Progress` callback that called the client could hang for good

Class 2, in 0.4.0's design too. The tester of handsets, a model, read it in the code, and we first only added a warning to `Budget`. It has now been shown, the first way also on a running cluster.

**How it showed.** The callback of `MonitorWithin` waits for a lookup on the same client. Both then hung until the lookup's context ended, in two ways.

- The lookup hears of a recovery. Following the notice waits for every running call to end, and `MonitorWithin` waits for its callback.
- Both calls have been overtaken by a third, and must link their heads to its head. Calls take turns at that, and `MonitorWithin` called back while it had the turn. This needs no recovery, and nobody had seen it.

**Fix.** The callback runs on a task of its own, and the call waits for it only while its context lasts, so following a notice can end the call. Callbacks still take turns, and the last has returned before `MonitorWithin` does.
A round trip that links two heads is counted, but not announced. The warning is gone.

**A slow callback was charged to the log** (owners/05, class 3, in 0.4.0 too, found by the tester of owners, a model). A request's patience ran while the callback did, so one of 0.75 s had a healthy log refused unasked.
Its time is now left out: `TestASlowProgressIsNotChargedToTheLog`. It still counts against `Budget.Time`.

**Tests.** `TestProgressMayWaitForACallThatFollowsANotice` and `TestProgressMayWaitForACallThatHasToLinkTwoHeads`.

**Cost.** One goroutine for each callback, which no longer ever comes on the caller's thread. It already came from others when logs were checked side by side.
