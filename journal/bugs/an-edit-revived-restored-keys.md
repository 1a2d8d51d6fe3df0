# An edit revived the keys that a source's restore had brought back

**Class 1. Found** by a tester of the third part's fixes to publishing, a model.

**How it showed.** A key is revoked, and the account service's database is then restored from before that. The user adds a device. The outbox example published the restored keys with that device, and so revived the revoked one, with no error.
An edit of an erased account did the same.

**Cause.** Revisions follow the clock, so the edit outranked the change that was lost. Nothing said which revision it had been made from. Our first answer was a warning, to change no account until all are checked, which no failover can obey.

**Fix.** Each row of the outbox has the revision that its change replaced, and the one that it made. Before it publishes an edit, the relay reads the label's revision. If that lies between the two, the database has lost it, and the row gets an error.
The row stays, so later edits are held too, until the operator has set the keys and released them. An `erased` conflict is resolved only by keys that were set from none, since an account is emptied before its label is erased.

**Argument.** The database made no revision between those two, so its own rows never match, however many relays run and wherever they are killed. A lost change came after the restored revision, and by the clock before the edit, so it always does.
One that is later by the clock makes the edit stale, which was an error already. Nothing needs to know that a restore has happened.

**What it cannot see.** A lost change that had not reached the directory when the edit was checked. And an erasure that the log no longer shows, because a recovery came after it. The example's README has a step for the recovery.

**Two faults of the first fix,** both found by a tester, a model.

- It let an edit resolve a `written` conflict. An erased label that a phone writes and that then moves has that reason, so the edit revived the erased keys.
  Now an account that has an error resolves nothing. **An edit that comes before the restore's check still revives them,** and has an expected failure.
- After a recovery, the README's `SET keys = keys` left a name erased that had been registered again, and the error blamed the database. The relay cannot tell that from a restore, and now says so.
  The operator can, so the README's step releases the accounts too.

Each has a test that failed before: "an edit after the check of a restore revives no erased keys that a move hides", and one that runs the README's own statements.

**Rejected.**

- Holding every edit that meets a `written` conflict. That closed the gap, and we had landed it. But with nothing restored, it held the revocation of a stolen phone's write,
  and each account's first edit after an import without revisions. That is worse than the bug, so we took it back, and added a test of such a revocation.
- Refusing every change after a restart until its account is checked. That would hold up revocations after each restart of PostgreSQL.
- Reading the revision from the result of a row with revision 0. Such a row is saved if the label has none, and its value then has a revision that hides its loss.
  So the publisher now serves the comparison that `diff` already made, as `/v1/compare`.
- A base in each row, for the replica to compare. It would change the protocol, and a source does not know which of its unconfirmed revisions the log has.

**Test.** "an edit of keys that a restore has brought back is held with an error", in `make test-outbox`, runs a real database, relay and cluster. It failed before, on the erased account.
The simulated account service sets whole values and makes no edits, so it does not model this.

**Cost.** One more request for each batch that has an edit, which waits for no head, and an index on the outbox. Wholly new keys for an account that lost a change are held too, since the database cannot tell them from an edit.
