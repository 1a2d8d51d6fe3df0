# A reloaded page found its own state locked

**Class 3.** Case `connectors/09`, found by the connectors tester, a model.

**How it showed.** A page that was reloaded while its worker verified a large sync got `StateError` with `locked`, though there was no other tab.

**Cause.** Chromium lets a busy worker run on for a while after its page has gone, with its Web Lock. The storage asked for the lock only if it was free at that instant.

**Fix.** It waits up to 5 s.

**Test.** "the storage waits for a holder that is about to go", in `sdk/js/test/sdk.test.js`.

**Cost.** A real second tab learns that it is one after 5 s.
