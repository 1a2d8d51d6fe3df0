# A row outlived its source's restore

**Found** by `TestSourceSeeds/41000092`, one of 120 fresh seeds. A label had a later value than the restored source, whose queue was empty and showed no error.

**Cause.** A relay read revision 14 and stalled. The source was restored to revision 12, queued every account as the example says, and was told `unchanged`. Then the stalled row was saved.
The log was right to take it, since it was the owner's latest choice. The example's relay was wrong: it saw `saved` for a revision that its database no longer had, and said nothing.
The service would then have built the account's next value on keys that the lost change may have revoked.

**Fix.** Before each batch, the relay compares the last one that it sent with the database, and gives an error to each account that has fallen behind it. It does so whatever the outcome was, and after the database has been down.
A relay that has died can check nothing, so the steps after a restore now restart the publishers first, and queue the accounts again after an import of an earlier dump.

**Rejected.** The source could fence each label after a restore, by raising the revision of every value that is unchanged. The label would then equal the source, at the price of silently dropping the owner's latest change.

**Tests.** "a row that is saved after a restore has lost it gives its account an error", in `make test-outbox`, failed before.
The model of the service changed with the example: it queues an account that is behind a row which it has just sent. Its steps, draws and three rules are the same, and the error must still come from the log's answer.

**Why the seed depended on `GOMAXPROCS`.** A recovery starts a task for each processor, and the simulator's scheduler shares its random numbers with the test's draws. Two tests fixed that number for themselves, and this one did not. `seedRange` now fixes it for all.

**Cost.** One more query for each batch.

**A tester, a model, showed a fault in the steps.** An account that changes right after the restore gets a later revision than the one that was lost, so neither check sees the loss, and an edit of the restored keys revives a revoked one.
The relay cannot tell that change from any other. The steps had said that new changes need no care, and now hold them back until the accounts have been checked. Nothing in the example enforces that.
