# A sealed log could never retire once the next had been recovered

**Class 2** (argued/04, N26). Known from the first drills of recovery, and shown by the tester of argued gaps, a model.

**How it showed.** `receipt record` wrote the receipt, and then failed for good to prove it. So did `retire`.

**Cause.** The proof leads from the retiring log to the recording one by their seals, and a dead log has none.

**Fix.** The latest notice stands in for the seals up to its successor, in a third version of the file of proofs, which is written only then. A recovery also records a sealed source's final head, which may have been lost with the next log.
And `retire` now looks past an abandoned log for an earlier one that has yet to retire.

**Argument.** The seals are there so that the operator cannot record a receipt in a log that phones do not use. A phone goes where a notice says, if the app ships it or its keys signed it. The verifier takes a notice on the same terms,
from the same `public.json`, and only if it ends the retiring log at the proven seal. `receipt.Verify`, which is given only configurations, refuses such a proof with `ErrUnknownNotice`, and `receipt.Trust` takes the rest.

**Tests.** `TestAReceiptCrossesOnlyANoticeThatPhonesWouldFollow`, and the end of `TestRecoveryCarriesASealedLogsRecords`.

**What our first fix missed** (alarms/07, class 3, found by the tester of alarms, a model). After new recovery keys and a second recovery, today's `public.json` vouched for neither the first notice nor its keys. The later notice lists the recording log,
but it lists a log that was filled and never published in just the same way, so we do not take its word. We first only had the error advise the earlier file. Now `public.json` keeps every notice that the folder has published, and the verifier takes each as it
took that one while it was the latest. `TestAReceiptStillVerifiesAfterNewRecoveryKeysAndASecondRecovery` and `TestTheAppShipsEveryNoticeThatWasPublished` show it, and the case's own script passes.

**Cost.** Release 0.4.0 cannot verify such a folder. It could not have made one. Each further recovery adds some hundreds of bytes to `public.json`.
