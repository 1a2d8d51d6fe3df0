# A resumed recovery forgot its theft

Found by a tester of 0.6.0, a model, as vault/04.

**How it showed.** A killed `recover --stolen` was resumed with the flags that the refusal printed. The notice told of a theft, and no value was flagged.

**Cause.** The plan went by this run's flag, and the printed flags lacked `--stolen`.

**Fix.** A run without `--stolen` is refused if the target or the trail shows that an earlier run had it, and the refusal prints the flag.

**Test.** `TestAFillThatDeclaredATheftIsResumedOnlyAsOne`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** None.
