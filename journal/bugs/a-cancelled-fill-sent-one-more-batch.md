# A cancelled fill sent one more batch

Found by our adapted copy of vault/18. The original stops at the folder's lock, so the copy cancels from a colleague's folder, and pauses the fill just before its first copy.

**How it showed.** After the cancellation, `erase` exited with 0. The fill went on, and wrote the value to the new log. Only `erasures` told of it.

**Cause.** A fill looked for a cancellation after each batch.

**Fix.** It looks before each.

**Test.** `TestAFillThatIsCancelledBeforeItsCopiesMakesNone`. It and the adapted script both fail without the fix, and pass with it.

**Cost.** None: the same read comes earlier.

**What else we tried.** We guessed that such a fill also closes the reopened log again. `closeLogs` already checks, and the test's first variant passed before the fix.

## A batch that is held up

That fix left a gap, which we had noted. A batch that was held up between the check and its write still landed after an erasure had been confirmed.

**Second fix.** A fill's copies now have their own intent, `Fill`, since a mover's must still be taken. Before each submission of such a batch, the replica reads the log's verdict at its latest head, and refuses if the fill is cancelled.
The cancellation of an unfinished fill waits for 16 more heads before it reopens the old log.

**Argument.** A replica takes its view, reads the verdict, and submits writes that name the view's size. So that size is below the verdict's. The sequencers refuse a write whose size is over 16 epochs old, and the replica then starts again with a new reading.
Hence no copy is saved after the cancellation's wait. No erasure can complete sooner, since the old log is still closed. A finished fill has every label in the log already, so a late batch adds nothing.

**Test.** `TestNoBatchOfACancelledFillFollowsAnErasure` delays the batch before the replica, and before the sequencer. Three of its four parts fail without the fix.
The earlier test of a last batch now plays a replica of 0.6.0, which lacks the intent. With such replicas the fill sends plain copies, and `erasures` reports a late one as before.

**Cost.** One more read of a record for each batch of 2,048 labels, which we did not time. Cancelling takes 16 periods longer, unless the fill finished from that folder.
