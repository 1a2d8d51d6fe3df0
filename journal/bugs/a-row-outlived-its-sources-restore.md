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

**A tester, a model, showed a fault in the steps:** [an edit of the restored keys](an-edit-revived-restored-keys.md) hid the loss from both checks.

**A relay that is killed loses this check.** That was a lead, and is true. A relay stalls with a row, outlasts the restore and the queueing of every account, sends the row, and is killed. The label then has the owner's latest keys, and the source older ones, with no error.
No record in the source can mend that, since the restore takes it back too. The steps now restart the relays as well, before the accounts are queued, so no such row is left. If they are skipped, `diff` shows the account, and its next edit gets an error and revives nothing.
That is the account "late" in the test of edits.
