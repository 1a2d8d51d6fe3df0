# A malformed batch had sound servers passed over

Class 3. A tester, a model, found it by reading.

**How it showed.** A batch named a least size that the log had not reached, and had no well-formed item. Servers refused it as `behind`, and the edge judged two of them to have failed.

**Cause.** An edge blames no server for a head that the phone may have made up, but it noted the batch's least size only along with an item that it could parse.

**Fix.** It notes that size first. **Test.** `TestABatchOfMalformedItemsAtAMadeUpHeadHasNoServerPassedOver` fails without the fix, which costs nothing.
