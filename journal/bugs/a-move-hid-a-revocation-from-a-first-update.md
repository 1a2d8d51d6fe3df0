# A move hid a revocation from the repeat of a first update

**Class 1. Found** by three testers in turn, all models. The last was the clients' tester of the fourth part.

**How it showed.** A phone looked up A, and its first `Update`, to A and a watch, failed before it was sent. Another device added the watch, and then revoked it by saving A again. The label moved. The phone's repeat was saved, and revived the watch's key.

**Cause.** The repeat took version 0 of the next log for its base if it had the same bytes. A revocation usually has them.

**What failed.** The first two finds began with a `LookupVersion`, so we blamed that call, and noted in the Bloom filter which lookups it had overtaken. That took two repairs. The third tester needed no such call.

**Fix.** The call's note holds a hash of the base's digest and its `CopyPrint`, and the repeat compares that. Contacts already kept both. The filter's special entries are deleted.

**Argument.** The print covers the value's digest and its commitment as version 0, and so its opening. A mover keeps the opening, and no other write has it. The bytes must still be equal too, so each repeat that is saved now was saved before, unless the filter barred it.
The filter barred a base after which the device had read a later version. The copy is then of that write or a later one, so its print differs too. A print that is missing, or a digest in a note from an earlier build, matches nothing.

**A reviewer, a model, broke the first draft,** which compared the print alone. After a failed update and `Disown`, a contact can have the print of a later version than its value.
`TestAVersionThatOnlyAFailedUpdateMetIsNoBaseAfterDisown` fails on that draft.

**Rejected.** A conflict after every move is simpler, but tells a user with one device that another has written.

**Test.** Two of the four stories of `TestAMoveHidesNoRevocationFromTheRepeatOfAFirstUpdate` failed before. The other two are the earlier testers', with the same steps. `TestARepeatOfADevicesFirstUpdateIsSavedIfNothingCameBetween` is the control, unchanged.

**Cost.** Two hashes of the value for each search of an update. A repeat across a move meets one conflict if its base was looked up by 0.6.0, which kept no print.
