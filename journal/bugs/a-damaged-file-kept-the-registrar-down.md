# A damaged file kept the registrar down

**Found by** a model, by reading. One unreadable sector in any of its files, or one flipped bit in a roster or the manifest, ended every start until an operator emptied the folder.

**Cause.** The logs are the truth and the folder is a copy, but only a statement with a wrong checksum was ever fetched again.

**Fix.** A read error that repeats counts as damage. On damage the registrar renames its manifest and cohorts to `damaged-*`, and starts as on an empty folder. The manifest goes last, so a crash leaves a folder that is still damaged.
Nothing is deleted, since a roster may be in no log.

**Not chosen.** Dropping only the damaged cohort. If the logs lacked that cohort, the registrar could record a frozen list without it. An empty folder is a state that the guards already cover.

**Tests.** `TestTheRegistrarReadsAnUnreadableFileAgainFromTheLogs` fails without the fix. `TestFlippedBitIsNoticedAndNeverCounts` required the exit, and now requires the repair. A second reader, a model, found it stricter.
A real registrar with a flipped bit in its manifest, and no cohort, became ready.

**A fault of this fix.** Its tester, a model, flipped a bit after a retirement, when no log has the rosters. The registrar became ready without any, refused every `cohort check`, and nothing told the operator. Before, it had refused them by staying down, which did.
A gauge and an alert now say so, and `TestAFrozenListWithoutItsRostersCannotBeShortened` fails without the gauge. `status` still does not, and the sound cohorts' rosters must be enrolled again too.

**Cost.** The renamed files take room until the operator deletes them. A sector that fails while the registrar runs still fails the requests that need it, until a restart.
