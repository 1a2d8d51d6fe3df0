# A test changed its proxy while that was serving

**A flaky test,** met once by the lead, a model, in a whole run of CI. It would have had the work refused.

**How it showed.** Eighteen of the command's scripts failed together with "race detected", each after passing. The detector's report was lost, since it was printed under a test that passed, and only failed tests' output is shown.

**Cause.** We found it by time. One script ended clean at 4.7 s and the next failed at 5.7 s. In that second `devices.txtar` ran `deaf`, which set the proxy's `ModifyResponse` after its server had started.
The first request comes from another process, so nothing orders that write before the handler's read. Four copies of the old test side by side then gave that very report.

**Fix.** The function is given before the server starts. The test checks what it did before.
