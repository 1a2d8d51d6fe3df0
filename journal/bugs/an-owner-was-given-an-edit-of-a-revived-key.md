# An owner was given an edit of a revived key, unflagged

Class 1. Found by the search for dishonest logs at seed 4,422,884, in [its new trace of an owner's loss](an-update-built-on-a-key-that-it-knew-revoked.md). An [earlier fix](an-owners-answer-misjudged-a-recovery.md) had knowingly left it.

**How it showed.** A phone revokes a key, and a recovery loses that. Another device, which slept through it all, adds a key to the revived list. The phone's `Own` then returned that list with no flag, and so did each later lookup.
A contact who had seen the revocation was given the flag, and so was the owner if it looked the label up first. An app that edits what `Own` returns kept the revoked key. The caveat named only the copy.

**Cause.** An owner reads every version in order, and its doubt ended at the copy. A contact's ends when the latest value has been judged.

**Fix.** An owner's doubt now outlasts the caveat for the copy, and ends as a contact's does. The first latest value that it meets is flagged and gets a caveat of its own, unless it restores the lost one. If the device has already written on top, the doubt ends at the copy as before.

**Argument.** It only adds a flag and a caveat, on a device that has verified a value which is lost. The reason for leaving it was that two devices which each repair the account would drop each other's keys in turn. They would if every later version were flagged.
Here each device flags one, so each can drop the others' keys once. A doubt also turns a missing copy from an alarm into a caveat, so it is kept only where a copy was read, and that cannot come again in the same log.

**Two rules of the search were wrong,** in 8,000 runs of that trace alone. Each asked for a warning where nothing was lost.

- The older rule went by the phone's last lookup. The label had since been given the backup's value again, and a conflict had shown the phone that. The rule now passes over a phone whose latest answer of any kind has the copy's value.
- The new rule called a write blind although the phone's own save had just returned the revived value, which it had itself asked for.

The trace then passed 16,000 runs.

**Tests.** `TestAnOwnerIsWarnedOfAnEditOfARevivedKey`, `TestAnOwnersRepairIsNotCalledReverted`, and the seed in `TestSeedsThatOnceHidALie`.

**Cost.** If two devices had both seen the lost value and one has repaired the account, the other flags that repair too, since it cannot tell it from a sleeper's edit. The examples then drop the first device's key once, and tell it to publish again. No request is added.
