# A recovery waited for a request that it had cancelled

Class 2: a wait, and no wrong answer. Found by seed 100018893 of the search for dishonest logs, on d549fd60.

**How it showed.** The trace deadlocked. A lookup had been refused as ahead of its log, and was reporting its head, a request that the test's network held up. `Monitor` then found a notice, cancelled the lookup, and waited for it to end.

**Which side was wrong.** The first guess was the test, whose network ignores cancellation. But `Options.Transport` asks only that a transport time its requests out, and says that the client stops waiting for a slow one. Every other request is made on a task of its own. Only `Network.Once` called the transport on the caller's. Our HTTP transport returns when it is cancelled, so only an app with a transport of its own could meet this. Its phone would have waited for that transport's time-out, and so would every new call, since following a notice holds the gate.

**Fix.** `Once` makes its request on another task, and returns when its context ends. That covers all four callers: the two reports of a head, the request for a bare head, and the request for a seal's proof. The request is still cancelled. Nothing that a phone checks has changed: a cancelled request already counted as one with no answer.

**Tests.** `TestACancelledLookupDoesNotWaitForItsReport` and `TestARecoveryDoesNotWaitForAnotherCallsReport` fail without it. The second took the whole 30 minutes of its transport. The seed is kept too.

**Cost.** One goroutine for each such request, all of which follow a failure.

**Not changed.** `Options.Archive` and `Options.Tokens` are still called on the caller's task, and must return when their context ends.
