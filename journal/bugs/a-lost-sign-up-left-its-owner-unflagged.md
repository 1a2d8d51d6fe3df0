# After a lost sign-up, the owner's answers had no flag

Class 3 (wallets/05). Found on a running cluster by the tester of wallets, a model.

**How it showed.** A recovery lost a sign-up, and another device signed up first. Contacts had that value flagged. The owner had a caveat with no value, a plain change, and no flag, so the examples merged their key into the newcomer's list.

**Cause.** The caveat for a copy that comes late ended the owner's doubt, before any value had been judged.

**Fix.** The doubt outlasts that caveat, as it does the one for a copy that differs. Version 0 then comes as a caveat with its value, and is flagged. A doubt also excuses a missing copy, but version 0 has been read by then, so none can be missing in that log.

**Test.** `TestAnOwnerIsGivenTheFlagForWhatAnotherDeviceSavesAfterALostSignUp`.

**Cost.** None.
