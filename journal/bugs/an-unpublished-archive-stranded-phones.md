# An unpublished archive stranded phones

Two testers, both models, removed a retired log whose archive was never uploaded (admitted/06, W4, apps/05). Every command passed, and late phones and new installations failed.

**Cause.** No command read the archive's URL, and the runbook's check passed as long as shared lookup servers served the log.

**Fix.** `init` verifies the index and a proof through every tile before the last cell goes. Its flag names another place to read them, and waives nothing. `status` requires an index or a notice for each log that has no cells.

**Cost.** One fetch for each 256 heads, sixteen at a time. We did not time it on a long log.

**Test.** `TestALogsLastCellGoesOnlyOnceItsArchiveIsPublished`. admitted/06 passes, and apps/05 has no script.
