# A registrar drafted a receipt that a recovery had lost

Found by a tester of 0.7.0, a model, from a lead on the list of known bugs.

**How it showed.** After a recovery from a backup that lacked the receipt, `cohort list` counted 2 of 2 devices and `receipt record` only 1.

**Cause.** The registrar remembered a recorded receipt for as long as it ran, and gave that as its draft.

**Fix.** It forgets the receipt when it reads the logs again and finds none.

**Test.** `TestARunningRegistrarForgetsAReceiptThatARecoveryLost`, which failed without the fix. The tester's script passes.

**Cost.** None.
