# Import revived an erased value

**Found** by a tester, a model: publish/02. After a lossy recovery, repeating an import revived an erased value.

**Cause.** `put.create` ignored the record of lost rows.

**Fix.** Such a record is skipped, and `publish` is the way on. The first attempt also refused items with no publication, and failed `TestAnImportPassesOverALogThatARecoveryHasLeft`. We exempted those, which left the hole open while an upgrade from 0.5.0 was unfinished. The test was what was wrong, since it wanted a label created after a lossy recovery. The exemption is gone.

**Test:** TestAnImportCreatesNoLabelThatARecoveryMayHaveLost, which failed with the exemption.

**Cost,** not measured. After a lossy recovery, `import` creates no label.
