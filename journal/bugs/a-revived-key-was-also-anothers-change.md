# A lone device was told that another had written its revived key

Class 3 (wallets/04). Found on a running cluster by the tester of wallets, a model.

**How it showed.** An update conflicted with a revived key, and the recovered log was left before any `Monitor`. The report had that value as a caveat, and again as another device's change.

**Cause.** Leaving a log makes news of any version that an update has passed and monitoring has not read. That took in the copy, of which the caveat had told the app already.

**Fix.** A version 0 that monitoring would have taken for the copy is taken for it there too. It hides nothing, since the account expects those bytes only if it has verified them before, or has raised the caveat for them.

**Test.** `TestARevivedKeyThatAConflictHasShownIsNotAlsoAnotherDevicesChange`.

**Cost.** None.
