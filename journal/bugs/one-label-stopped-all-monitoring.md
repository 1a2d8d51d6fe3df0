# One label stopped all of a device's monitoring

Case forks/05, class 1. Found by the forks tester, a model.

**How it showed.** A device owned two accounts, and got no more tokens for one. Every `Monitor` failed before it reached the other's forged
key, and did not say which account was the trouble.

**Cause.** A round carries one owner's token, the labels take their turns in order, and any failed round ended the pass.

**Fix.** A pass sets a label aside and goes on, if the failure may be that label's alone: a token that is missing, refused or over its rate,
an alarm that names the label, or a refusal while the log has been answering. The error is a `LabelError`. The label keeps its duties, and
its log is not closed. At most sixteen contacts are set aside, since a log whose proofs all fail would otherwise be asked about each.

`LabelError` has the label in its text, unlike other errors. It is the device's own, and the wrappers' users have no other way to learn it.

Our first version let that error stand in for a wider one, so a paused pass or a log that was down passed for checked (case phones/02, found by the
tester of the client's fixes, a model). It is now returned only if nothing else has failed, and names every label that did.

**Tests.** `TestOneLabelsTroubleStopsNoOther` and `TestALabelsErrorHidesNoWiderOne`.

**Cost.** A log that goes down in the middle of a pass is tried once more, for 5 s.
