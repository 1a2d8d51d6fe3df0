# A restored log lacked its auditor's signature

Found by a tester of 0.6.0, a model, as ledger/03.

**How it showed.** A sealed log in auditing mode was restored from a backup after its auditor had left. It refused every phone.

**Cause.** Only the replicas had the auditor's signature on the final head.

**Fix.** A backup keeps that signature, for both kinds of auditor, and `unpack --replica` writes it. In auditing mode, a run and a check exit with 3 while it is missing.

**Test.** `TestARestoredSealedLogHasItsAuditorsSignature`, which has a closing auditor. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** One small object for each such log. It is listed among the files, so the format is unchanged.
