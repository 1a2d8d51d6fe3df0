# A pause did not stop the padding of an interrupted seal

**Found** by the operator's tester, a model.

**How it showed.** After Ctrl-C and `migrate pause`, the leader went on asking the key service for ten signatures a second.

**Cause.** The leader kept the size that the seal had asked for until it got there.

**Fix.** A pause makes the leader forget that size. The padding that is already reserved runs out first, and a seal that still runs asks again within 100 ms. The size is only a wish in the leader's memory, which any change of leader already drops, so no vote or reservation changes. We did not make the wish expire, since padding that goes on after a lost terminal is useful. `status` still does not mention padding, which `TestStatusSaysThatASealsPaddingIsUnderWay` shows. That needs a field in the sequencer's state.

**Test:** `TestAPauseStopsThePaddingOfAnInterruptedSeal`: 471 entries in 2 s after the pause without the fix, against the usual 2.

**Cost.** None.
