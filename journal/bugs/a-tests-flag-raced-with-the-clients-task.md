# A test's flag raced with a task of the client

Found by one run of CI on 0.7.0.

**How it showed.** The race detector failed `TestASilentArchiveHoldsUpNoLookupAfterARecovery`. We saw it again in one of 1,500 runs with `-cpu 2,8,32`, and in none of 600 with the default.

**Cause.** The test wrote a plain flag that its `Archive` read. The proof of the heads that a notice has left runs on a task of its own, and goes on after its call has met its deadline.

**Should that task outlive its call?** Yes. The next call takes its verdicts, so an app whose every call is short still gets through. It changes no state, and gives up at the first file that is late.

**Fix.** The flag is atomic. A search of the client's tests found three more flags that `Archive` or `Tokens` reads, and those are atomic too.

**Cost.** None. No limit or assertion changed.
