# A witness left while another was down

Class 2, plain use, found by the tools' tester, a model. With one witness of three down, `init` renamed another, and all updates stopped until the first came back.

**Cause.** `init` counted the names that stay, and never asked whether they run. The hand-over needs most of the former witnesses.

**Fix.** `init` asks them, and refuses as it does for voters: only if the log works now and would not afterwards. Both refusals now exit with 3, since waiting cures them. The core's tester, a model, had found that the voters' one exited with 1.

**Test.** `TestNoWitnessLeavesWhileAnotherIsDown`, which also removes the witness that is down.

**Cost.** One round of calls when a witness leaves. A witness that answers but has lost its seat still passes. In the outage, `vouch` said that the log would go on, and still would.
