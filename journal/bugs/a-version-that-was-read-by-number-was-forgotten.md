# A revocation that was read by its number was forgotten

Class 1. **Found** by a tester, a model, on real processes.

**How it showed.** A contact verified a revocation with `LookupVersion`. A recovery lost it, and `Lookup` returned the revoked key with no flag.

**Cause.** Only a search for the greatest version updated the value with which a recovery's copy is compared.

**Fix.** `LookupVersion` does too, if its version is later than any that the log has shown the device.

**Test.** `TestARecoveryIsComparedWithTheGreatestVersionThatAnyCallHasVerified`, three of whose four stories fail without the fix.

**What remains.** A device keeps nothing of a log that it has closed, so it does not remember a version that it reads there afterwards.

**Cost.** A device that has read only an old version of a label flags that label after a recovery that loses any of its heads.
