# A thief's versions filled the owner's memory

Class 2. **Found** by the tester of large accounts, a model: large/02.

**How it showed.** After 2,400 values of 64 KiB, an app with 400 MiB died in every `Monitor`, and then in every revocation.

**Cause.** Every unacknowledged change was kept with its value, in memory and in the state.

**Fix.** A device keeps a label's latest 24 MiB of values, and at most 32,768 changes. One `CaveatFlooded` names the first version that
was dropped. The device still verifies every version, and drops no alarm. A state of an earlier release is trimmed as it is loaded.

The other way was to stop reading until the app acknowledges. That shows every value, but `Own` would fail meanwhile, and a thief
could keep the owner from reaching a false copy or closing a log. We did not build it.

**Tests.** `TestAThiefsLargeVersionsLeaveTheOwnersStateSmall` and `TestAnOldReportDoesNotAcknowledgeChangesThatWereDroppedSince`, which fail without the
bound. While a value is expected the device also holds a round's unproven claims, so the first allows 5 MiB beyond the bound.

**A wrong guess.** The bound was at first 4 MiB. The earlier case phone/09 then failed, since it requires all of 300 values of 65 kB to be
reported, and 0.7.0 did that. We raised the bound, so that no backlog of that size loses anything.

**Cost.** An app that wants the dropped values must read them with `LookupVersion`.
