# A revived key lost its flag once the distrust had ended

Class 1. **Found** by a tester of [the distrust of a label](a-phone-distrusted-bytes-and-not-the-label.md), a model, and by comparing that with 0.7.0.

**How it showed.** An owner expected the revived value, read the label, and withdrew the expectation. The label had no flag from then on.
And once any device had seen a sound value, the revived one could be written again with no flag, although 0.7.0 had flagged those bytes for good.

**Cause.** The end of a distrust deleted its record, with all that the device knew of the loss.

**Fix.** A distrust is *lifted*, and keeps two things.

- The digests of the revived values: each flagged copy, and the first value that the device met in a copy's place. Such a value stays flagged until the user checks it
  or the device chooses it. To see it again also brings back the distrust of the label, since the next value may be an edit of it. Release 0.7.0's digest becomes one of these.
- What lifted it. `Unexpect` undoes the lifting if that was a value which only `Expect` had made sound. It does so even if `Monitor` has ended the expectation, on finding that value there.

**Argument.** A distrust is lifted exactly when it used to end, and a lifted one can only add flags. So no answer that had a flag loses it.
The exception is that `Unexpect` no longer takes soundness from a value that the device had also verified or sent. That value was sound before the `Expect`.

**Options not built.** To refuse soundness to a flagged value would keep an owner from confirming its key through the account service, and would miss an edit that the device had not seen.
To lift nothing while a value is awaited fails once `Monitor` has ended the expectation.

**Tests.** `TestUnexpectBringsTheFlagBackThoughTheLabelWasReadMeanwhile`, `TestARevivedKeyIsFlaggedIfItIsWrittenAgainAfterTheDistrustHasEnded` and a new step of
`TestAStateOfRelease070KeepsItsFlags` failed before. The search for dishonest logs has a rule and a story for each fault, and a planted bug for each.
Its first rule wrongly required the flag of a device that had itself saved the revived value, which seed 120 showed. Seeds 310,000,000 to 310,003,999 then passed.
A planted bug then showed that the story never reached `Unexpect`, since its owner had not joined. With that mended, the honest half of 320,000,000 to 320,001,999 passed.

**Cost.** About 100 bytes of state stay for each label that lost a value. A label keeps its latest 32 revived values.
