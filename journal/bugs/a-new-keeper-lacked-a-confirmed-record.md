# A new keeper lacked a confirmed record

A tester, a model, showed K17 in admitted/14: `erase` succeeded from an outdated folder, and a recovery then revived the value.
The folder was checked before the record was stored, and that check passed over silent witnesses.

`erase` and `erasures --share` now ask the keepers for their revision afterwards, and need as many answers as confirm a record.
That costs one round of calls. The case passes. `TestARecordCountsOnlyIfEnoughKeepersHaveNoLaterRevision` covers the new check, but not the timing that the case needs.
