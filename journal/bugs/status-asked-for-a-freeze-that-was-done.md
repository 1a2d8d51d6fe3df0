# `status` asked for a freeze that was done

**Found** by the operator's tester, a model.

**How it showed.** It said to run `cohort freeze` after the freeze, and after `retire`.

**Cause.** It knew only that the log was sealed.

**Fix.** It reads the records of the freeze, the receipt and the retirement. If they cannot be read in 2 s it names every step, since each is safe to repeat.

**Test:** `testdata/retired_and_stopped.txtar` in `internal/cli`.

**Cost.** A few more reads for each sealed log that has cells.
