# Five admitted limits of updates and receipts

N35, class 1. We had listed them ourselves.

**A saved update whose slot was erased ended in a conflict.** [Mended](a-saved-update-was-said-to-have-saved-nothing.md).

**`Replace` missed a version with its answer's own bytes, across a seal.** A new device skips a sealed log, so it compared only values. It now
reads the version after the answer's, in each log that the label had left when the device joined, and conflicts unless that is a
tombstone. That costs one request for each such log, only for an answer from before the move. The test is
`TestANewDevicesReplaceConflictsWithTheSameValueInASealedLog`, and the walk has the rule. A log that is gone was [mended later](replace-trusted-a-log-that-was-gone.md).

**A receipt in the first format could hide a swapped list.** Anyone can strip a folder down to that format, and `receipt verify` then warned
and exited with 0. It now prints all that it has checked, says `"verified": false`, and exits with 1 and the way to get a whole folder. The
folder still opens, and the library's result is unchanged. The test is `TestAReceiptThatCannotShowItsListIsPrintedButDoesNotVerify`. A script
that verifies a folder from 0.2.0 or before now fails until `receipt record` is run again.

**Two devices that send equal bytes both own the version, and an older copy of a state file is accepted.** [Neither can be mended](what-no-client-can-tell.md).
