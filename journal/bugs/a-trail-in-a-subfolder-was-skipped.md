# A trail in a subfolder was skipped

**Class 1** (runbook/04). Found by the tester of the runbook, a model. It was in 0.4.0.

**How it showed.** `cp -r bob/erasures D/erasures` makes `D/erasures/erasures/`. `recover` and its dry run said nothing, and Bob's erased values were served again.

**Cause.** The reader of the trail passed over every name that did not end in `.json`.

**Fix.** It reads subfolders, linked ones too. A recovery refuses any other file that might hold entries, such as a packed trail. Hidden files, keys and the drafts of a killed `erase` are still passed over.

**Test.** `TestAnErasureLogIsReadHoweverItWasCopiedOrIsRefused`.

**Cost.** Notes that were kept in `erasures/` must be moved out before a recovery.
