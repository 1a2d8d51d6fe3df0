# A repeated fill erased a label that had moved

**Class 1** (runbook/02). Found by the tester of the runbook, a model. It came with the fix of commands/02, and is in 458bd2f.

**How it showed.** An owner is erased, saves the same bytes again, moves, and saves another key in the new log. The old log dies, and is recovered from a backup older than the erasure. One run keeps her key. If step 5 is interrupted and repeated, all her versions go.

**Cause.** A repeat erases the copies that an earlier run may have made with a shorter trail. It knew a copy by its bytes alone, and a move can have written the same.

**Fix.** The command asks the new log which entry added the label's first version, and which added the record that begins a fill. It leaves alone what is older than that record. It already [spares a label with a later version](a-trail-that-came-after-the-notice.md).

**Argument.** The record is committed before any copy, and the dead log's movers have stopped by then. So the fill's copies are exactly the first versions that follow it, and a repeat now does to a moved label what a single run does, which is nothing.
Both positions come from the log, so this holds when the progress is lost too. We first kept an exception for a fill by 0.4.0, having missed that it writes the same record.

**Test.** `TestARepeatedFillErasesNoValueThatAMoveBrought`. Without the comparison one part erases her, and the other refuses.

**Cost.** Two questions for each label that a repeat erases. Not measured.

**What lost.** A search at a past head would tell the same, but an audited log keeps no auditor's head for one. Openings that mark the fill's copies would not help with a fill that is already made.
