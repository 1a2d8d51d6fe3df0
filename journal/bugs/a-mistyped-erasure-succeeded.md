# A mistyped erasure succeeded

**Found** by a tester of 0.6.0, a model: admitted/17. `erase` of a label with two digits swapped exited with 0, left the real value, and marked the other label for good.

**Cause.** The command learned that a label was unknown only from the erasure itself, which marks such a label in order to refuse a first row that is on its way.

**Fix.** It first reads the labels as `diff` does, and erases nothing if one has no version. `--including-unknown` keeps the mark for the first row.
A label that a complete erasure names needs no flag, so a repeat after a lossy recovery works as before.

**Rejected.** Refusing while a log is silent would block the erasure that a recovery asks for. So that erasure goes ahead. If it completes and finds the label unknown, it exits with 1.
At first any record made a label known, so a tester, a model, showed the repeat of a slip that had exited with 3 passing. A slip that names another account cannot be told at all.

**Test.** `internal/cli/testdata/erase_sealed.txtar`. The case passes.

**Cost.** One survey and one more read of each label, not measured. A job that erases accounts which never had a label needs the flag.
