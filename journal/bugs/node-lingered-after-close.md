# Node lingered after `close`

Class 3. A lead of a tester, a model.

**How it showed.** A script that had closed its client ran on for 3 to 20 s.

**Cause.** Go's runtime keeps one JavaScript timer for its next wake-up, and Node waits for it. Time-outs of finished calls left such wake-ups. The client also abandons a slow request without cancelling it, and its socket kept Node running until it timed out.

**Fix.** Go's timers no longer keep Node running. Each call holds a timer of its own while it lasts, or Node would end in the middle of a back-off. `close` aborts every request that is still open.

**Test.** "Node ends as soon as its client is closed, and not before a call has", in `sdk/js/test/sdk.test.js`.

**Cost.** About 400 bytes of the package. The chapter `mistakes` of the SDKs' test took 21 s in Node before, and 1 s after.
