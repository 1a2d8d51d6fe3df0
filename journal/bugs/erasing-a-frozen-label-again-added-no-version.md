# Erasing a frozen label again added no version

**Found by** a tester, a model: publish/15. In a stalled move, a repeated `erase` exited with 0 and left the label as it was. No value came back by it.

**Cause.** A frozen label that ended in an earlier erasure's mark counted as done, and the next log adds nothing to a label that has not left.

**Fix.** The erasure waits for the tombstone, as it does for any other frozen label, and then marks the label in the next log.

**Test.** `TestErasingAFrozenLabelAgainWaitsUntilItCanAddAVersion` fails without the fix. The case passes.

**Cost.** While the move is stalled, such a repeat exits with 3.
