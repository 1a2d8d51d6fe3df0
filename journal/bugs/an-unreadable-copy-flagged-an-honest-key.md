# An unreadable copy got an honest key flagged

**Found** by a tester, a model: ledger/04, which is K1. Under `lookup-latest`, a key that replaced a kept one was `Reverted`. So was a label that was erased after the recovery.

**Cause.** The device could not read version 0, and took it to differ.

**Fix.** A copy keeps its opening, so a lookup works out the commitment that its value would have as version 0. If the copy is refused, a search for the greatest version proves version 0's commitment. Equal commitments mean equal values, so the mark still ends only by a proof.

**Test:** `TestATokenForLatestValuesFlagsNoKeyThatReplacedAKeptOne`, which was an expected failure, and `TestAKeptKeyThatIsErasedAfterARecoveryIsNotFlagged`, which fails on 0.6.0.

**Cost.** 32 bytes of state and two hashes for each contact, in an app that has recovery keys.

**The first fix left out the owner,** whose searches are no lookups. An owner whose kept key was erased after a recovery was told of a loss. Its searches now work out the same commitment, which costs 32 bytes for each account.
`TestAnOwnerIsToldOfALossOnlyIfTheErasedCopyWasOne` failed before, and also requires the warning when the value really was lost.

**What no client can do.** A contact that 0.6.0 last looked up can still be flagged once. That release kept a digest of the value, and no opening. Under `lookup-latest` the recovered log shows only the copy's commitment, which hides the value from anyone without the opening.
So a copy of the last value and a copy of a revoked one look alike, and not flagging would hide a real loss. `TestATokenForLatestValuesFlagsNoKeyThatReplacedOneFromRelease060` is the expected failure.
Looking every contact up again at the upgrade would narrow the gap without closing it, and would send every phone's whole list to the log at once. We did not build that. An app can have it by calling `Sync`.
