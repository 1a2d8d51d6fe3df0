# One witness filled every keeper's disk

**Found by** a tester, a model: vault/07.

**How it showed.** One witness of three restarted with 120 MB of junk in `erasures-1`. Every replica copied it, filled its disk, and never started again.

**Cause.** A keeper stored whatever any other offered, and cannot tell a record from junk. It also stored records that it had not asked for,
and an operator's `recover` or `--withdraw` pushed on all that it had gathered.

**Fix.** Keepers and backups take a record only from a replica, or if most of one log's witnesses offer it. A page must be exactly what was
asked for. An operator also fetches what a single witness has, decrypts each record, and leaves that witness at the first that is junk.

**Why no record is lost.** No stored line is dropped. A keeper counts towards a whole set only if the reader now has all its records, as
before, so the argument in [erasures-outlast-the-folder](../erasures-outlast-the-folder.md) stands. A witness with a record that was not
taken counts as silent. A recovery still reads a record that survives on one witness alone.

**Options that lost, by argument.** Signing records would disown every existing one. Copying only from replicas would let a new log's
replicas call themselves refilled with nothing, while a lost log's witnesses held the last copies.

**Also.** A line whose sync failed stayed in the page cache, where the next process would count it as stored. That was a lead from reading.
A failed write is now cut off.

**Tests.** Those in `erasures/pull_test.go` each fail without their part of the fix. The case passes.

**Cost.** A round that turns to a witness asks all of that log's. A record that only a minority of witnesses has no longer spreads by
itself. After losses that can be a confirmed one, as a reviewer, a model, showed. No keeper refills until `recover` has read it and passed it on. Junk that has already spread stays.

## A log's only witness

That fix left one witness free to fill every disk if its log had no other, since it was then a majority. Our audit of the issue found this in the entry above.

**Fix.** A set takes unexamined records from an only witness just while it is under 8 MiB. Beyond that, such a witness is treated as a minority is, so the argument above holds unchanged.

**Test.** `TestALogsOnlyWitnessCannotFillTheOtherKeepersDisks`. Without the fix each keeper stores 28 MB.

**Cost.** Once the record is that large, one that survives only on such a witness spreads when an operator's command passes it on, and not by itself. A dishonest one can still waste about 9 MiB on each keeper.
