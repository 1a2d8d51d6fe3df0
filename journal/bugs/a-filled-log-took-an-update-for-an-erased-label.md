# A filled log took an update for an erased label that had not left

Found by the tester of the operator's tools, a model.

**How it showed.** After a fill with no notice, and an erasure, the new log saved an update that was sent straight to it. The label was then writable in both logs, and a later recovery dropped the owner's real key for that write.

**Cause.** A label with two versions was taken to have been confirmed as moved. A fill's copy and its mark of erasure are two versions too. The code knew that, but made the exception only for further erasures.

**Fix.** Any write that follows a mark of erasure asks the previous log, until that is sealed or a notice is recorded.

**Why that is enough.** Until the gate opens, a label that has not left can get only a copy and marks of erasure. Each such history has at most one version or ends in a mark, and both are now checked.

**Test.** `TestAFilledLogTakesNoUpdateForAnErasedLabelThatHasNotLeft`, which fails without the fix. The tester's script and its control pass.

**Cost.** In a move, the first write after an erasure waits for the old log, as a label's first write does.
