# A phone distrusted a revived key's bytes, and not its label

Class 1. **Found** by the phones' tester, a model: handset/02 and handset/05, and a lead on `Own`.

**How it showed.** A recovery lost a revocation that a contact had seen. Once the app had acknowledged the report, `Lookup`
returned an edit of the revived key, a lost account's absence, and even the revived bytes if they had been saved again before
the contact woke. Acknowledging `Own`'s flagged answer also ended the flag, which the example page did on "Keep theirs".

**Cause.** What outlasted the report was one digest, taken only from a caveat about version 0.

**Fix.** The device distrusts the label, in every call. [The decision](../distrusting-a-label.md) has the rule and its argument.
The four example apps kept notes of their own to make up for the gap, and write none now. The messenger, the page and
`keyferry lookup` each gained a way for the user to say that a value is checked, since a contact's repair no longer ends the flag.

**Tests.** `client/distrust_test.go`. All but `TestTheLastVerifiedValuesReturnEndsTheDistrust` failed on 0.7.0. The states
`testdata/state-11-*` were written by 0.7.0's client. The messenger's test and the SDK's, in Chromium and Kotlin, now edit
the revived key. Both cases and their controls pass.

**Changed tests.** Four tests required a later value, or a conflict's winner, to be unflagged once the report was
acknowledged. They now require the flag, and then end it by a check or a save: `TestAFlagLastsUntilItsCaveatIsAcknowledged`,
`TestAnOwnerIsWarnedOfAnEditOfARevivedKey`, `TestARepeatDoesNotCallARevivedKeySaved` and
`TestARevivedKeyIsWithheldUntilItIsReplacedOrChecked`.

**Three faults in the first fix,** found by a tester, a model.

- The examples stopped reading their old notes too. For a flagged value other than the copy, such a note was all that 0.7.0 had kept, so the
  upgraded messenger showed a revoked key. They now honour a note until the value is checked or replaced. `TestMessengerAfterMishaps` covers the messenger,
  and no test covers the old notes of the page, Kotlin or Swift.
- A repair that was expected before the report's acknowledgement got a caveat of its own, and so was no longer sound. `Expect` now tells the mark, as
  `Replace` does, unless the label is uncompared: the value could then be the revived one. We first trusted it if the label was distrusted, and the tester
  showed that a first recovery's distrust then hid a second's loss. `Unexpect` also left the value sound. `TestAnEarlierWarningLetsNoExpectHideASecondLoss` and
  `TestAValueIsNoLongerSoundOnceItsExpectationIsWithdrawn` cover those.
  `TestARepairThatIsExpectedBeforeTheReportIsAcknowledgedHasNoFlag` failed before.
- An owner that checked a repair before its first `Monitor` distrusted the label again on reading the copy. The mark now trusts a checked value.
  `TestAnOwnersCheckOutlastsItsFirstReadingOfTheCopy` failed before.

[Two more faults](a-revived-key-lost-its-flag-once-the-distrust-ended.md) came of deleting a distrust at its end.

**Cost.** Each contact that saw a loss must check that label once, even after an honest repair.
