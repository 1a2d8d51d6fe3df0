# Import revived an erased value

**Found** by a tester, a model: publish/02. After a lossy recovery, repeating an import revived an erased value.

**Cause.** `put.create` ignored the record of lost rows.

**Fix.** Such a record is skipped, and `publish` is the way on. The first attempt also refused items with no publication, and failed `TestAnImportPassesOverALogThatARecoveryHasLeft`. Those are now exempt. The command sends them only while an upgrade from 0.5.0 is unfinished, so the hole remains there.

**Test:** TestAnImportCreatesNoLabelThatARecoveryMayHaveLost. No new test was run against the code without the fix.

**Cost,** not measured. After a lossy recovery, `import` creates no label.
