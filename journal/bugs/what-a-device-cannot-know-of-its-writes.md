# Five admitted limits of updates and receipts

N35, class 1. We had listed them ourselves.

**A saved update whose slot was erased ended in a conflict.** [Mended](a-saved-update-was-said-to-have-saved-nothing.md).

**`Replace` missed a version with its answer's own bytes, across a seal.** A new device skips a sealed log, so it compared only values. It now
reads the version after the answer's, in each log that the label had left when the device joined, and conflicts unless that is a
tombstone. That costs one request for each such log, only for an answer from before the move. The test is
`TestANewDevicesReplaceConflictsWithTheSameValueInASealedLog`, and the walk has the rule. If the log is gone the value still decides. The
only other choice is a conflict for every device that slept through a retirement, and the value that is replaced is the one that the app read.

**A receipt in the first format could hide a swapped list.** Anyone can strip a folder down to that format, and `receipt verify` then warned
and exited with 0. It now prints all that it has checked, says `"verified": false`, and exits with 1 and the way to get a whole folder. The
folder still opens, and the library's result is unchanged. The test is `TestAReceiptThatCannotShowItsListIsPrintedButDoesNotVerify`. A script
that verifies a folder from 0.2.0 or before now fails until `receipt record` is run again.

**Two devices that send equal bytes both own the version.** This cannot be mended in the client. A leaf commits to the label, the version and
the value, and the log chooses the opening, so the two histories give a device the same bytes. A mark inside the value would change what
contacts are given. Nobody is misled about a key, since the value is the one that each device sent.

**An older copy of a state file is accepted.** This cannot be mended either. A device that was switched off when the copy was made has the same
file, and a counter anywhere else on the device goes back with the same restore. It takes a counter that the platform protects, which an
app can check in its own `Storage`.

Each of these that stays open has a test in `client/limits_test.go` that is expected to fail.
