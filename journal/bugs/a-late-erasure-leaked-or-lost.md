# A late erasure either leaked a value or lost a key

Found by a tester of 0.6.0, a model, as admitted/05, and known before as K44.

**How it showed.** A recovery lacked an erasure, and the owner then saved a new key. The operator could only leave the erased value readable, or destroy the new key too.

**Cause.** An erasure destroys all of a label's values.

**Fix.** With `erase --sparing-later`, one write destroys them, adds the mark of erasure, and saves the current value again under a new opening. It applies only to the labels that plain `erase` refuses. That still refuses, since the command cannot tell a repeat from a new request to erase everything.

**A bug in that fix.** A second tester, a model, ran the command twice. With no late erasure left, the flag was ignored, and the spared key destroyed. The flag now refuses any label that is not known to await a repeat. The first test below failed without that.

**Test.** `TestTheRepeatOfALateErasureCanSpareALaterValue` and `TestAValueThatARepeatSparesOutlastsAMoveAndARecovery`. A copy of the outside script was run with the flag added, as its report allows.

**Cost.** The owner's phone reports two versions that it did not write. Replicas of 0.6.0 refuse the call.

**Why it is safe.** The write is a compare-and-set on the label's next version, so it revives no value that an update has replaced. Phones still find a mark after every erased version. The record of the erasure ends just before that entry, as it does for any label that is saved again at once, so a later recovery keeps the value.

**Rejected.** Erasing only up to a version would leave erased versions with no mark after them, which changes what phones must accept.
