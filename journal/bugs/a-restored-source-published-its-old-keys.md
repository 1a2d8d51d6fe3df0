# A restored source published its old keys

**Found** by reading, and then shown on real processes by the clients' tester, a model. An account was deleted and erased, and the database was restored from before that.
The outbox example's advice, to raise every revision, brought the erased keys back with no error. It brought revoked keys back too.

**Cause.** A raised revision makes an old row pass for a new one. And the relay resolved every conflict by reading the account again, which is safe only if the database has every deletion.

**Fix.** The example's revisions follow the clock, so nothing is raised after a restore. A new change wins, and a restored row is stale, with an error.
The relay resolves a conflict only for keys that were set since the last crash, failover or restore. It knows those from an unlogged table, which PostgreSQL empties at just those times.
The manual's general advice changed likewise.

**Rejected.** Parking only `erased` conflicts misses a name that was erased and reused, which has no conflict. The server's start time alone misses a standby that is promoted.
A second tester, a model, showed that the unlogged table alone misses a copy of a stopped server, so the relay goes by both.

**Test.** "a restored database revives no erased or revoked keys", in `make test-outbox`, restores a real base backup. The tester's script passes.

**What is left.** `pg_dump` copies unlogged tables, so rows that were queued during the dump need the README's `TRUNCATE fresh`.

**Cost.** One more small write for each change. A row that is in conflict while PostgreSQL restarts gets an error, and needs its keys set again.
