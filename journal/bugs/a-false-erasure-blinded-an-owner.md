# A false erasure blinded an owner

**Found** by a tester, a model: phone/01 and phone/04. A gateway showed a tombstone as erased, and the owner stayed in the old log with a state that no longer opened. A record that was shown so left a proven alarm against an honest log.

**Cause.** A proof covers only the commitment, so "erased" is an unsigned claim. The client took it as a fact.

**Fix.** `draft.take` judges the claim. It uses the bytes if the same call's search opened that commitment, and returns a suspicion for a record or a known tombstone. `agree` takes any current version that differs from the last one read. `Load` opens the spoiled states.

**Argument.** A tombstone is its label's greatest version, and monitoring succeeds only after a search has opened the greatest. So the claim can hide no tombstone. For an earlier value it yields a change that is marked as erased, which still tells the user.

**Test:** the three in `client/erased_claim_test.go`, and `TestAStateThatTookATombstoneForErasedIsMended`. Each fails on 0.6.0.

**Cost.** None.

**The first fix was partial,** as a reviewer, a model, showed. If the search beside the claim was refused, the round was still stored, and `Update` then returned the tombstone as a winner.
A round that ends in an erased version now adds nothing until a search has shown a later one, which can cost a busy log a repeat. `TestAnErasureIsNotBelievedWhileTheSearchBesideItIsRefused` failed before that.

That rule at first refused an honest page of closing, which has no search beside it, as a second review showed: `TestAPageOfClosingMayEndInAnErasedVersion`.
We then exempted every page but the last, which was wrong, since the log chooses where a page ends. A tombstone that was shown as erased there turned a forged copy into a plain change.
The exemption is deleted. Once a round has ended in an erased version, the owner asks a search beside its closing, so one rule covers every round.
`TestATombstoneThatIsShownAsErasedOnAnyPageOfClosingIsFollowed` failed before that. It costs one repeated round and one search, and only for a label with erased versions.
A tester, a model, then showed that a `MonitorWithin` with time for one round trip repeated that round for ever. A hurried call now asks the search at once: `TestCallsOfOneRoundTripCloseALogWithErasedVersions`.

A state of 0.6.0 could also hold the false erasure as a change that was still to be reported. The round that opens the tombstone now withdraws that change.
`TestAStateThatTookATombstoneForErasedReportsNoErasure` has a state that 0.6.0 really wrote, and failed before. That release also dropped the digest of the value before the tombstone, so the honest copy is still shown to the user once.

**What the protocol leaves.** Nothing signed says that an earlier version's bytes are gone. So a proxy can still blank a foreign version that has since been replaced. The owner is told of that version all the same, as a change with `Erased` set, and of the current value.

We looked for a rule that rejects the claim. A plain `erase` adds a signed mark after the versions that it wipes, so a phone could demand one. But `erase --sparing-later` wipes earlier versions and adds none, and a moved label's mark is in another log.
After a sparing erasure, the honest answer is just what the proxy makes, under the same signed head, so no rule can accept one and reject the other. Asking again only meets the same proxy.
A fix needs a signed record of every erasure, which the protocol lacks, and which no log has for its past ones. `TestAReplacedVersionThatIsShownAsErasedIsReportedWithItsValue` is the expected failure.
