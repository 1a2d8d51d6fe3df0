# One open transaction stalled the outbox for every account

**Found** by the clients' tester, a model. A transaction called `reset_keys` for an account with a queued row, and stayed open. After 60 s another
account's revoked key was still current. A second reset in that transaction met a deadlock, and both were rolled back.

**Cause.** Of the relay's statements, only one skipped locked rows. The others waited, holding their other locks, and failed the batch after 18 s.

**Fix.** No statement waits for a row. A stale row is forgotten only if it was judged with its account locked, and a lost change is remembered until its
account is free. A row whose account is locked queues again. A row that is itself locked cannot, and 2,000 of them would fill every batch, so
after a batch that leaves rows in place, the next reads only unlocked ones. The README's step after a recovery takes its locks with `NOWAIT`, and tries again.

**Not chosen:** always reading only unlocked rows. That locks each row once more, and an open reset would hold back the same account's committed revocation.

**Tests.** "an open transaction over a batch of … rows holds up no other", for four outcomes. The two that were run without the fix found the relay waiting for a lock.

**Cost,** not measured. While locked rows fill a batch, every second batch repeats them, and is followed by half a second's rest.
