# A witness left while another was down

Class 2, plain use, found by the tools' tester, a model. With one witness of three down, `init` renamed another, and all updates stopped until the first came back.

**Cause.** `init` counted the names that stay, and never asked whether they run. The hand-over needs most of the former witnesses.

**Fix.** `init` asks them, and refuses as it does for voters: only if the log works now and would not afterwards. Both refusals now exit with 3, since waiting cures them. The core's tester, a model, had found that the voters' one exited with 1.

**Test.** `TestNoWitnessLeavesWhileAnotherIsDown`, which also removes the witness that is down.

**Cost.** One round of calls when a witness leaves. In the outage, `vouch` said that the log would go on, and still would.

## The second fix

The next tester of the tools, a model, got past that check in three ways. The leader was cut off from a witness that the operator could reach. One change renamed a witness and gave another a new address.
A listed witness had yet to start, so `init` took a working log for stopped. All three came from taking the operator's own reach for the leader's.

`init` now also asks the leader whether it signs, and whom it counts. A pure function then decides. It refuses only a change that loses a witness which counts, so a change can still be undone.
`TestNoWitnessLeavesWhileTheLeaderDoesNotCountAnother` and `TestNoWitnessLeavesWhileAnotherChangesItsAddress` fail without it, and `TestWitnessesLeaveOnlyIfMostCanHandOver` has the rule as a table. It costs one more call.
