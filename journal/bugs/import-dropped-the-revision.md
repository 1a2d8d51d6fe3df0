# Import dropped the revision

**Found** by a tester, a model: publish/04. A repeated import succeeded but kept the earlier revision, so a late row became current.

**Cause.** `put.compare` looked only at version 0.

**Fix.** `judgeImport` sends each record through `judgeRow`. It may only create a label or raise its revision, and compares the current value.

**Test:** TestARepeatedImportKeepsItsRevisionAndComparesTheCurrentValue. It fails with the fix taken out.

**Cost,** not measured. A read index for each batch. A repeat exits with 1 if a label has changed since. Replicas of 0.6.0 keep the old rule.
