# On a phone, a state in use looked damaged

**Class 3.** Case `connectors/07`, found by the connectors tester, a model.

**How it showed.** A second `Open` of one state failed with the same kind and code as a damaged file, so an app could not tell "wait" from "offer a reset".

**Cause.** The code `locked` was made only by the JavaScript storage. The shared translation of errors did not know it.

**Fix.** `facade.Explain` gives it for `client.ErrLocked`.

**Test.** `TestAStateInUseIsToldFromADamagedOne`, the first Go test of `sdk/mobile`.

**Cost.** None.
