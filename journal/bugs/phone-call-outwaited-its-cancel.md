# On a phone, nothing ended the wait for a token

**Class 2.** Case `connectors/11`, found by the connectors tester, a model.

**How it showed.** With a silent account service, a lookup that was cancelled after 0.3 s and a `monitorWithin` of 1 s both took the 20 s of the app's own HTTP client.

**Cause.** The binding called the app's `Tokens` on the call's goroutine, and dropped the context.

**Fix.** The app is asked on a goroutine of its own, and the call stops waiting when its context ends. `Tokens` was already documented as being called from any thread.

**Test.** `TestACallThatEndsStopsWaitingForItsToken`.

**Cost.** A goroutine for each request. One that is abandoned keeps a thread until the app returns.

**What lost.** Passing the `Call` to `Tokens` would let the app stop too, but breaks every app's implementation.
