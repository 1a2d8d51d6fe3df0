# An app that edited an answer in place lifted its flag

Class 1, for Go apps only (wallets/03). Found on a running cluster by the tester of wallets, a model.

**How it showed.** An app sorted or wiped `Answer.Value`. The next lookup gave the revived key with no flag, and the caveat held the edited bytes.

**Cause.** The stored caveat and the answer shared one slice. So did the labels, values and evidence of reports and alarms, and an owned label with its account.

**Fix.** Answers, reports and alarms are given copies, and a stored notice copies its label.

**Test.** `TestAnAppThatEditsWhatItIsGivenChangesNoWarning`.

**Cost.** Two small allocations for each answer. Not measured.
