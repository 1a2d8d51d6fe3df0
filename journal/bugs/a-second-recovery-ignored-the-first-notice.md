# A second recovery from another folder ignored the first notice

V6 and O3, class 1. Found by a tester of this round, a model.

**How it showed.** A recovery from a theft was published, and its log was lost before any node had a new revision. A colleague recovered again from a folder that passed every check. The old log then ended at
the thief's head, and the notice told of no theft.

**Cause.** Earlier notices were read only from the folder and from the copies.

**Fix.** The erasure log notes each fill, and the old log's witnesses are closed for good. If those tell of a recorded notice or a theft, and nothing at hand has that recovery's heads, the command asks for the
published archive. If that cannot be had, it takes `--head`. It then repeats the theft, and tells phones that the histories may have diverged.

**What we rejected.** The erasure log could carry the heads themselves. A thief can write to it, so it must not be able to choose an end. For the same reason nothing checks the operator's `--head` against the missing notice.

**Test.** `TestARecoveryFromAnotherFolderIsBoundByTheFirst`, which failed without the fix. It costs nothing when the notice is at hand.
