# A stored answer was useless on a phone

**Found** by the apps' tester, a model: apps/04. In Kotlin, a `replace` that was repeated after a crash was "forbidden".

**Cause.** The binding read a hidden copy of the answer, which a rebuilt one lacks.

**Fix.** Both wrappers rebuild it from its public fields, by one function. The mobile answer has gained `Outcome`.

**Test:** "afterCrash, in Kotlin", in `make test-sdk`. It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** None.
