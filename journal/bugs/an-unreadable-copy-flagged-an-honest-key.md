# An unreadable copy got an honest key flagged

**Found** by a tester, a model: ledger/04, which is K1. Under `lookup-latest`, a key that replaced a kept one was `Reverted`. So was a label that was erased after the recovery.

**Cause.** The device could not read version 0, and took it to differ.

**Fix.** A copy keeps its opening, so a lookup works out the commitment that its value would have as version 0. If the copy is refused, a search for the greatest version proves version 0's commitment. Equal commitments mean equal values, so the mark still ends only by a proof.

**Test:** `TestATokenForLatestValuesFlagsNoKeyThatReplacedAKeptOne`, which was an expected failure, and `TestAKeptKeyThatIsErasedAfterARecoveryIsNotFlagged`, which fails on 0.6.0.

**Cost.** 32 bytes of state and two hashes for each contact, in an app that has recovery keys. A contact that was last looked up by 0.6.0 can still be flagged once.
