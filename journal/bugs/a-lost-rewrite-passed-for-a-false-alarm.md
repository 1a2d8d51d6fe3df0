# A true caveat passed for a false alarm

Seeds 100049459 and 100088126 of the search for dishonest logs failed on d549fd60, in a run of 100,000. The operator is honest in both. The search's rule was wrong, and the client did not change.

**How it showed.** The owner saves `key 1`, and a backup is made. The label then gets `key 2`. The owner sends `key 1` again, loses the reply, and sees those bytes in a lookup. A recovery from the backup copies the *first* write of `key 1`. The owner's repeat conflicts with that copy, and a second recovery ends the log before any `Monitor`. The owner is then given `CaveatUnread` for the copy, and the search objected that no other device had written it.

**The first guess** was a gap in `beginsWithNews`, which leaves a revived copy to `CaveatReverted`. Here there is no such caveat, since the copy has the bytes that the device last verified. So we could have excused those bytes too.

**Why that is wrong.** Take a second history, in which the owner's request is lost, another device writes `key 1`, and the recovery keeps that. The phone again has an unanswered value, a lookup of those bytes, a lost head, and a copy with an opening that is not its attempt's. Here the copy is another device's version, which an update has gone past and monitoring can never read, so the caveat is owed. `TestAnUnreadCopyOfAnotherWriteIsWarnedOfWhoeverMadeIt` plays both histories, and the phone reports the same in each.

To tell them apart, a phone would have to keep the ID of every write that it has ever made. That is state without a bound, to spare one caveat after two recoveries. The caveat is also no falsehood in the first history: the operator did put an earlier write in the place of two later ones, and `Monitor` would have reported that copy as a change.

**The rule.** The search already counted a value that a stale recovery puts back as the operator's write. It now does so for a recovery from a backup too, but only for a phone with an unanswered write of the copy's bytes, and only if the label had those bytes again after the backup. Every other phone is held to the rule as before.

**Is it as strict?** We took each of two conditions out of `beginsWithNews`. The new rule still finds the false caveat at seed 119 without the one for a revived copy, and at seed 47 without the one for an unchanged value.

**Tests.** The two seeds are in `TestAnUnreadCopyInPlaceOfALostRewriteIsNoFalseAlarm`.
