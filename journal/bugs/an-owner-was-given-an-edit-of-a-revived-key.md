# An owner was given an edit of a revived key, unflagged

Class 1. Found by the search for dishonest logs at seed 4,422,884, in [its new trace of an owner's loss](an-update-built-on-a-key-that-it-knew-revoked.md). An [earlier fix](an-owners-answer-misjudged-a-recovery.md) had knowingly left it.

**How it showed.** A phone revokes a key, and a recovery loses that. Another device, which slept through it all, adds a key to the revived list. The phone's `Own` then returned that list with no flag, and so did each later lookup.
A contact who had seen the revocation was given the flag, and so was the owner if it looked the label up first. An app that edits what `Own` returns kept the revoked key. The caveat named only the copy.

**Cause.** An owner reads every version in order, and its doubt ended at the copy. A contact's ends when the latest value has been judged.

**Fix.** An owner's doubt now outlasts the caveat for the copy, and ends as a contact's does. The first latest value that it meets is flagged and gets a caveat of its own, unless it restores the lost one. If the device has already written on top, the doubt ends at the copy as before.

**Argument.** It only adds a flag and a caveat, on a device that has verified a value which is lost. The reason for leaving it was that two devices which each repair the account would drop each other's keys in turn. They would if every later version were flagged.
Here each device flags one, so each can drop the others' keys once. A doubt also turns a missing copy from an alarm into a caveat, so it is kept only where a copy was read, and that cannot come again in the same log.

**A false flag that came with it** (pockets/03, class 3, found by the tester of pockets, a model). A waiting caveat spares the owner a second reading of the copy. One from an earlier recovery did so too, and a good value was flagged. Only a caveat about the recovered log counts now.

**The search's older rule was wrong in three ways,** which only the dense trace met, each about once in 10,000 runs.

- It went by the phone's last lookup. The label had since been given the backup's value again, and a conflict had shown the phone that, so nothing was lost.
- For the same reason it missed that a second erasure had restored what the phone last verified. The tester of pockets found that. The lost value is now the latest that any answer has given.
- A call judged the copy, stored the caveat, and then failed. Another device wrote, and the rule wanted that later value flagged, though the flag ends with a new value whether or not a call fails. After a failed call that began at another value, we had the rule want the caveat from the next `Monitor` instead. [That hid a bug](a-failed-call-used-up-the-flag.md).

We also changed the newer rule, and [should not have](an-update-built-on-a-key-that-it-knew-revoked.md).

**Tests.** `TestAnOwnerIsWarnedOfAnEditOfARevivedKey`, `TestAnOwnersRepairIsNotCalledReverted`, `TestTheCaveatOfOneRecoveryFlagsNoGoodValueAfterTheNext`, and the seed's moves in `TestTracesOfAnOwnersLoss`.

**Cost.** If two devices had both seen the lost value and one has repaired the account, the other flags that repair too, since it cannot tell it from a sleeper's edit. The examples then drop the first device's key once, and tell it to publish again. No request is added.

## Three seeds of the long run

**Seed 5,013,524 was the client's fault** (class 1). A conflict had flagged the revived value, and its caveat was still waiting. After a second recovery and a move, another conflict gave the same value with no flag. An owner that has yet to read the copy
went only by its doubt from the second recovery, and left out the waiting caveat, which every other answer heeds. It now heeds both, which can only add the flag to a value whose caveat is waiting.

**Seeds 5,008,184 and 5,023,057 were the newer rule's.** The phone had itself asked to put the old value back, *after* it was given the value that was then lost, and had no outcome yet. The copy was then what it wanted, and its next write was not blind.
The rule now allows just that, and still wants the flag and the caveat. A call from before the lost value, as in pockets/01, is not excused. All three are in `TestSeedsThatOnceHidALie`.

**Five more traces failed on the rules,** at about one seed in 15,000, and the client was not changed for them.

| Trace | What the rule had missed |
| --- | --- |
| Seed 4,441,292 | The owner had been given the flag, and had saved the lost value again. No caveat is owed then. |
| Seed 5,034,980 | A held `Monitor` had a caveat with a later value than its own answer. The owner had so been told of that value. |
| The trace alone | The owner had already written on top of a flagged lookup, with the same bytes and no reply. Its next write followed that one. |
| The trace alone | An earlier `Monitor`, which was held up, returned the caveat after a later one had ended. |
| The trace alone, once in 30,000 | An `Own` whose reply was held had got one from another replica, and so had moved the base before the write began. |

The trace overlaps calls around two recoveries, which the rules had never had to follow. [A review](a-failed-call-used-up-the-flag.md#the-other-changes-to-the-searchs-rules) has since made them stricter.
