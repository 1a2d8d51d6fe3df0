# An Expect that failed stayed armed

Class 1. **Found** by the phones' tester, a model: handset/03, and a lead on a cancelled context.

**How it showed.** `Expect` returned `ErrNotSaved`, so the app asked its service for nothing. A later call saved the state, and
after the deadline the phone raised `LieUnpublished` against an honest log.

**Cause.** The expectation went into memory first, and stayed there when the save failed or the wait for it was cancelled.

**Fix.** `Expect` takes its turn to save, gives storage the record, and only then puts the expectation in memory. It then saves the
state's own record, which takes back a failed save that storage had kept. Withdrawing after a failure would not have been
enough: another call could have saved or used the expectation meanwhile.

**Test.** `TestAnExpectThatFailsLeavesNothingArmed` failed on 0.7.0 in all three ways. The search now has a full disk during `Expect`.
The case and its control pass.

**What remains.** If storage keeps a save that it reports as failed, and the process dies before any save succeeds, the expectation stays.
That is a crash during `Expect`, after which the manual has the app repeat the call.

**Cost.** Two saves for each `Expect`, in place of one.
