# After a recovery, the outbox published a queued reset again

Class 1. It is what [an earlier fix](the-step-after-a-recovery-republished-over-an-erasure.md) had left, behind a step in the README.

**How it showed.** A relay published a reset, or the sign-up of an erased name, and died before it deleted the row. A phone revoked a key, and a recovery lost both writes. The next relay published the revoked key, with no error.

**Cause.** Such a row may replace a phone's write only once. The relay told a repeat by the label's revision, which a recovery takes back.

**Fix.** A conflict now has `intact_since`: no recovery has lost a write that was made after that time. The relay resolves a conflict only for a row that was added later. The README's step is gone.
The replica takes the time from the log's latest record of a fill, of a notice or of lost rows. If it cannot read those, the row must be sent again.

**Argument.** A row is added before it is published, and a lost write was made in a log that had stopped before the fill began. So a row that a recovery can have lost is older than that recovery's records.
A move writes the record of lost rows into the next log before any label, and so after every earlier recovery. A recovery into a log that has that record already still writes the other two.

| Option | Verdict |
| --- | --- |
| Count a row's sends | With two relays, every reset after a recovery would get an error. |
| Note the label's log before the first send, and resolve only there | It needs no clock. But it takes a move for a recovery, costs a comparison and a commit for each sign-up, and misses a row that a dump has published. |
| The relay empties `fresh` when it first sees a recovery | It would also hold the resets that were made since the recovery, to mend it. |
| The publisher reads the notice's entry | Its role may ask for no proof or entry, and a notice has no time. |
| **The replica gives the time with the conflict** | Chosen. The schema stays as it is. |

**Cost.** A batch with a conflict takes three more calls within a cell. A reset that was queued before a recovery ended, and meets a conflict, waits for another reset even if it was never sent, as it did after the README's step.
In a directory that has lost rows, so does one that is queued when a move begins, if its label moves before it is sent.

**Limits.** The database's clock must not be ahead of the directory's by the whole time from the row's change to the recovery's notice.

**The first fix was open beside 0.7.0.** A missing time meant that there had been no recovery, and 0.7.0 gives none. The tester of this fix, a model, revived 8 revoked keys of 8 through such a publisher, with the README's step gone.
A log with no recovery now says so, by a time in 1970, and the relay holds a row whose conflict has no time. So the new relay needs upgraded servers to resolve any conflict. "a reset is held if its conflict has no time" failed before that.

**Tests.** The outbox's "a reset or sign-up that is still queued is held after a recovery" runs on real processes, and served the revoked key before. `TestAConflictSaysSinceWhenNothingWasLost` follows the time through two recoveries and a move.
