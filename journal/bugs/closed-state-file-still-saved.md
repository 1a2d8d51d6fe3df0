# A closed state file still saved, and undid its successor's saves

**Class 3 by its trigger, and 1 by its effect.** New in this round, found by the tester of clients, a model.

**How it showed.** An app closed its `File` while a lookup waited for a token, and opened the state again. The new client saved a key. The old lookup then ended and saved too. At the next start the file
was sound, had lost all of the new client's saves, and `Monitor` passed over a forged key.

**Cause.** `Close` only dropped the lock. `Save` then wrote at its own idea of the length, and recorded that length. Both wrappers had met this and guarded against it, each for itself.

**Fix.** The guard moved from the mobile wrapper into `File`: a save needs the lock, and `Close` waits for one that is under way.

**Test.** `TestAClosedFileCannotUndoItsSuccessorsSaves`.

**Cost.** None.
