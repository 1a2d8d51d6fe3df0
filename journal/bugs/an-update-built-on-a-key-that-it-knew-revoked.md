# An update built on a key that its own device knew to be revoked

Class 1. Found by a model that read [the proofs of what no client can tell](what-no-client-can-tell.md), and then shown by the search for dishonest logs.

**How it showed.** A phone saves a list of keys. Another device revokes one, and the phone sees that by a lookup, which moves no base. A recovery loses the revocation, and no copy shows the loss, so the directory lists nothing.
The phone's next `Update` then succeeded on top of the revived list. Without the recovery it would have conflicted. The caveat came only with the next `Monitor`, after the revoked key had been saved again.

**Cause.** Before a write on top of a copy, the update asked only the directory's list. Every answer also goes by what the device itself has verified, and this one check did not.

**Fix.** The check is now the judgement that `Own` makes. If that flags the copy, or its absence, an update whose base is from before the recovery conflicts, and the winner has `Reverted` set.
A call that had offered its value before the recovery ends as unknown, as it does wherever its slot cannot be seen, and its repeat conflicts. It used to conflict at once with a listed copy.

**Argument.** It only turns a send into a conflict or an unknown outcome. The conflict's return moves the base into the new log, so it comes once, or once more after a crash. A device that lost nothing flags nothing that it did not before.
If the judgement needs a request that fails, the call fails before it sends.

**What the search lacked.** It had two gaps.

- It excused a lookup's missing flag if the value was the phone's own last write, even one from before the backup. Now only a write made since the recovery is excused. The client passed 6,000 seeds of that unchanged.
- It knew of a lost key only if a lookup had shown it, and never judged a write by it. A second rule, in `client/dishonest_loss_test.go`, takes the values that any call has given a phone. It wants the flag from `Lookup`, `Own`,
  a conflict and `Report.Owned`, the caveat from the next `Monitor`, and no write on top of the revived value before one of those. The old rule stands beside it.

The usual traces did not meet the fault in 6,000 seeds. So one honest seed in three has a further trace, in which the owner meets the tablet's value by any call and then loses it. That showed it at seed 4,400,120. The old check is the planted
bug `update-ignores-its-own-loss`.

**A wrong guess.** The rule first held a device that had never owned the label to it too. Such a device takes the first version that it finds for its base, and made its value from none, so it revives nothing.

**What the first fix left.** The tester of handsets, a model, read that it rested on the flag, which an acknowledgement clears. So a `Monitor` in the background let a waiting `Update` through. The judgement now also notes, in the label's own state,
that a version was lost before the recovered log began. Every earlier base conflicts with that, even if the copy is the device's own unanswered value. It uses the field for the last foreign version, so the format is the same. The search's rule now ends only
when a call has moved the base, and showed this within 400 seeds. It had to be taught two things: an answer may come from the first of two recoveries, and a `Monitor` that is held up may have acknowledged the caveat already.

**A repeat blessed the revived key** (pockets/01, class 1, found by the tester of pockets, a model). The revived value was the phone's own, from a call with no outcome. Its repeat was told "saved", with no flag, and moved the base, so the next `Update` went through.
The search had met a trace of this kind, and we had wrongly excused it as "a value that the phone asked for". That excuse is gone.

A device now makes that note as it follows the notice, if a lookup had shown a version that its updates had not met and that it had not sent. The note stops a repeat as it does a send: the copy no longer counts as the device's own, and the call conflicts with
`MaybeSaved`, as it would have with no recovery. We first went by the flag here too. But a phone that has lost any entry flags its own unanswered value, since that differs from the last one that it verified, and such a repeat must succeed.
Seed 4,572,271 then showed that comparing digests is not enough, since the other device may have put the base's value back, so the lookup's place counts too. Where a tombstone hides that place, the device takes the lookup for the later, at the cost of one conflict.
That [left two cases](a-repeat-still-blessed-a-revived-key.md).

**Tests.** `TestAnUpdateConflictsWithACopyThatItsOwnLookupHadSeenReplaced`, `TestMonitoringInTheBackgroundLetsNoUpdateBuildOnARevivedKey`, `TestARepeatDoesNotCallARevivedKeySaved`,
`TestARepeatIsSavedIfARecoveryKeptItsValueAndLostOnlyOtherEntries` and `TestTracesOfAnOwnersLoss`. The seeds in this entry are of the trace as it then was, which has since gained a sign-up and a repeat.

**Cost.** One conflict for such a device. No request is added in the recovered log, and one if the label has moved on since. Not measured.
