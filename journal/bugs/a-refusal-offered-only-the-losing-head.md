# A refusal offered only the head that loses updates

**Class 1.** A lead of the recovery's tester, a model.

**How it showed.** A fill is cancelled, and the old log saves more. The recovery to a third log then asks which head is right. The only `--head` that it printed ready to paste was the cancelled fill's, and it did not say that this loses the later updates.

**Cause.** The message described the earlier fill by its flags, and the copies only by a number.

**Fix.** It offers both flags, the one that keeps more first, and says what the other gives up. The refusal stays, since the earlier head may have been chosen on purpose.

**Test.** `TestTheFirstHeadThatIsOfferedAfterACancellationLosesNothing` pastes the first flag, and looks for the later update.

**Cost.** None.
