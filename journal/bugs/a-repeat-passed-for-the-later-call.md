# A repeat passed for the later of two calls

**Found** by the clients' tester, a model. An update and then a revocation both ended with unknown outcomes. The app repeated the first, the revocation arrived late, and the next repeat of the first was saved over it. 0.6.0 has the bug too.

**Cause.** When one of the device's values lands, it overtakes the calls that came before it. The device took that order from the values' *last* offers, so a repeat made an earlier call look like the later one. The model's reference had the same mistake.

**Fix.** An attempt is marked `Outbid` once the device may have offered another value since that attempt's first call, and no repeat clears the mark. A landing overtakes every other attempt that is marked. No rule depends on the order of the list any more.

**Argument.** Take a call, and another value of this device's that lands after that call began. If that value was offered at any time after the call began, the call is marked, or it has yet to offer and its note compares the device's last save. Either way its repeat conflicts.
So a repeat writes only over a value whose every offer came before the first call, which the first call was meant to replace. A state of 0.6.0 has no marks, so each attempt counts as marked unless it is the only value in doubt.
At first that missed a state in which the revocation had already landed, as a second tester, a model, showed. An attempt that lost its slot before the device's last save now opens as overtaken: `TestAStateThatTookARepeatForTheLaterCallRevivesNoKey`.

**Rejected.** Letting every landing overtake every other attempt needs no mark. But then an old value that arrives late would make the repeat of its revocation conflict.

**Test:** `TestARepeatDoesNotMakeItsCallTheLaterOne`, whose two stories failed before. The reference has the new rule.

**The reference had two more faults,** which the walk `-walk 3,2,0,0,0` showed and the quick bounds do not reach. It took a save that the device had seen *before* a call for a revocation of that call. And it did not allow [the conflict of a first update's repeat](a-first-update-stored-no-base.md).
Our first repairs of those were loose: one trusted the state under test to name its last save, and the other allowed either outcome. The reference now reads that save from the logs.
It requires the conflict if another call made the device's first sight, and forbids it otherwise.

**Cost.** One byte for each attempt. If two values are repeated in turn, whichever does not land meets a conflict.
