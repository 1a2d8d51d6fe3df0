# A revocation that was read by its number was forgotten

Class 1. **Found** by a tester, a model, on real processes.

**How it showed.** A contact verified a revocation with `LookupVersion`. A recovery lost it, and `Lookup` returned the revoked key with no flag.

**Cause.** Only a search for the greatest version updated the value with which a recovery's copy is compared.

**Fix.** `LookupVersion` does too, if its version is later than any that the log has shown the device.

**Test.** `TestARecoveryIsComparedWithTheGreatestVersionThatAnyCallHasVerified`, three of whose four stories fail without the fix.

**The first fix fell short,** as a second tester showed. It kept nothing once the device had met the label's tombstone or closed the log. The kept value has
lost its number by then, so if the two differ the device now keeps a digest that matches neither. `TestAVersionThatIsReadAfterItsLabelHasMovedIsComparedToo` failed before.

**Cost.** A device that has read only an old version of a label flags that label after a recovery that loses any of its heads.
So does one that has read another value in a log which the label has left, until it looks the label up again.
