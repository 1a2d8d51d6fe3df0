# The wrappers misdescribed three failures

**Found** by the apps' tester, a model: apps/07, apps/11 and a lead. Several unchecked labels passed for one, a failed token source was to be retried after 0 ms, and a storage that could not be read looked damaged.

**Cause.** `Explain` took the first label, and had no names for the other two.

**Fix.** It gives a label only if there is one, or an alarm names it. No refusal has a wait of zero. The codes `no-token` and `not-loaded` are new.

**Test:** `TestAFailureNamesALabelOnlyIfItIsAboutThatOne`, `TestAFailedTokenSourceIsNotAskedAgainAtOnce`, and the chapter "mistakes". Each fails with its fix taken out.

**Cost.** None.
