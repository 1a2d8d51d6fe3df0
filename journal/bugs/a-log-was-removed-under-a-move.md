# A log was removed under a move

The tester of upgrades, a model, had one operator remove an unused log while another started a move into it (upgrade/04). Every check passed, and confirmed updates were deleted.

**Cause.** `init` asked only once whether a successor was named, and `status` hid a move whose successor the layout lacked.

**Fix.** Both commands first write the same record in the earlier log, which has only one version, so one of them is refused. A removal's record has its revision. A log that is put back keeps
its keys, so a folder that has reached that revision and lists the log passes on to the next record of a series. `status` reports a named successor that the folder lacks, which covers a colleague on 0.6.0.

**Cost.** One more record at a move's start. If `migrate start` dies just after it, the log can no longer be removed.
A removal needs the earlier log to save. A reviewer, a model, showed that a refused one's record can still land later. `migrate start` then needs one more revision, and says so. [A later fix](an-unused-log-could-not-go.md) mends both.

**Test.** `TestNoMoveStartsIntoALogThatIsBeingRemoved`. The case passes.
