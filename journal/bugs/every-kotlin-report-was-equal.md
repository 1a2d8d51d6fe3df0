# Every Kotlin report was equal

**Found** by the apps' tester, a model: apps/09. A state holder dropped the report with the forged key.

**Cause.** The generated `equals` compares exported fields, and `Report` had none.

**Fix.** Each such type has a serial number.

**Test:** "afterCrash, in Kotlin". It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** None.
