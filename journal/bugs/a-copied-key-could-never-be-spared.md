# A copied key could never be spared

A tester, a model, left this as a lead. We showed it in the simulation.

**How it showed.** After a recovery, or once the earlier log had retired, `erase --sparing-later` refused every next holder's key. An erasure that had failed could then be finished only by destroying that key.

**Cause.** A first version of unknown origin was taken to be perhaps the erased value, even if the erasure had completed or the fill had applied it.

**Fix.** Such a copy is later if no fill lacked an erasure of the label, and either the last fill wrote it or no erasure failed in an earlier log.
A recovery may have flagged the copy, and writing it again would end the flag. So it is kept without a new mark.

**Test.** All five stories of `TestAValueThatIsKnownToBeLaterIsSparedWhereverItWasCopied` failed before the fix.

**What is left.** A copy that really may be the erased value is still refused, as is any value after a cancelled recovery. The refusal names the ways on.
