# Diff trusted a discarded log

**Found** by a tester, a model: leads/14. From an outdated folder, `diff` called every moved label absent.

**Cause.** Rows went to the folder's next log.

**Fix.** They go on only if the folder has the successor that the old log names.

**Test:** TestAMovedRowGoesOnlyToTheLogThatTheOldOneNamed. It fails with the fix taken out.

**Cost,** not measured. Moved rows may get `retry` in a move's first second.
