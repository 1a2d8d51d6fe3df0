# An expectation kept its excuse across a log that the phone had not read

Class 1, found by reading, and in no release.

**How it showed.** A phone expected the key B. The service wrote B, another device revoked it, and a recovery from a backup lost both
before the phone had monitored. A late row then wrote B again, and the phone reported nothing. We had let the newest expectation
stand, arguing that an operator gains nothing by it. But an honest operator can do this by accident, and the owner is then not told that a revoked key is current.

The second hole was at a sign-up. `OwnNew` made no request, so a phone that later found a retired log compared its own time of sign-up with the seal's.
With a fast clock it took the account for newer than a log which had held the key, its revocation and its return.

**Fix.** A recovery of the label's log takes the excuse from every expectation. The comparison of clocks is deleted.

That alone would report every new user's own key, in any app that is older than the last move or recovery. So `OwnNew` now follows the latest
notice, and asks each log for its head, which needs no token. A log that is gone is taken from its archive, as in any call.

| Option for the sign-up | Verdict |
| --- | --- |
| Allow the clock an error of `max_behind` | Not built. Nothing has checked a new phone's clock, and it may be corrected before anything does. |
| Always report the first value after an unread log | Not built. It teaches new users to ignore the report. |
| **Learn which logs have ended before expecting** | Chosen. It costs a round trip to the log and one to the archive at a sign-up, and a lookup's patience for a log that is silent. |

**Why it is safe.** An expectation now keeps its excuse across a recovery, or a sign-up across a retired log, only if the phone had verified that log's end before the call.
The app asks the service after the call, so that log cannot hold the write. The order rests on a signature and on cause, and on no clock. If the requests fail or are lied to, the phone
knows of fewer ended logs, and reports more.

**Cost.** A value that is awaited during a recovery is reported once, even if nothing was lost. A notice does not say whether anything was.

**Tests.** The stories of `TestExpectations` with `restore`, `fast` or `offline`, and `TestASignUpAfterARetirementNeedsNoToken`. The search for dishonest logs has lost its exception for the newest value.
