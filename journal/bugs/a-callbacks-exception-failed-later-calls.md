# A callback's exception failed later calls

**Found** by the apps' tester, a model: apps/06. After `onProgress` threw, lookups failed for want of a token.

**Cause.** The generated code clears an exception only for a method that returns an error.

**Fix.** `OnProgress` returns one, which is ignored.

**Test:** "afterCrash, in Kotlin". It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** In Swift the method must now be declared with `throws`.
