# A refused phone tried fifteen times

Class 3. **Found** by a model that read the code, and shown with the `keyferry` command: suspects/11.

**Cause.** After `overloaded` a phone asked the next address at once, and made further passes. Its budget of 500 repeats was its own, so it never ran out.

**Fix.** A lookup is repeated once, after between two thirds and four thirds of a second, or up to twice a longer hint. A client that the log has answered within the last second asks another address at once, and also only once.
Without that exception, a client with one overloaded replica of three waited over a second for more than a tenth of its lookups, since each such wait made the next probe due.

**Cost.** A refused lookup can take 2 s in place of 0.75. A phone's first lookup at an overloaded replica waits a second, even if the others have room.

**Test.** `TestALookupThatIsRefusedAsOverloadedIsRepeatedOnce`.
