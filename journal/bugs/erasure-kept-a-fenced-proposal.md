# An erasure that lost to the fence kept proposing the same write

**Class 3.** A lead that a tester, a model, read from the code. It repeated in the simulator.

**How it showed.** The call ran into its limit of eight seconds, and only the command's next attempt erased the label.

**Cause.** A replica keeps a proposal while its kind and first version stay the same. An erasure first proposes a mark in the next slot. If the tombstone takes that slot, the right write has the same kind and version and no value,
so the old one was sent again. The sequencers refuse a new leaf below the fence, so nothing wrong was saved.

**Fix.** The number of values is compared too. **Test.** `TestAnErasureThatLosesToTheFenceNeedsNoSecondCall`. **Cost.** None.
