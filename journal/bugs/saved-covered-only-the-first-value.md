# Saved covered only the first value

**Found** by a tester, a model: edge/14. A repeat with a further value was called saved, and that value was dropped.

**Cause.** Only the first opening was compared.

**Fix.** All are compared, and anything else is a conflict.

**Test:** TestAnUpdateIsCalledSavedOnlyIfAllItsValuesAre. It fails with the fix taken out.

**Cost,** not measured. None.
