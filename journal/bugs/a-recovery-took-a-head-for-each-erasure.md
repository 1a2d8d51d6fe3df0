# A recovery took a head for each erasure

**Class 2** (runbook/06). Found by the tester of the runbook, a model. The code was the same in 0.4.0.

**How it showed.** While a sealed log has replicas, each `erase` leaves a record in the next log. A recovery of that log carried them on one at a time, and each waited for a head. Sixty erasures made a fill of 5 s take 64, so months of them would keep the directory down for a day.

**Cause.** Records are numbered with no gap, so each must be saved before the next is tried.

**Fix.** The recovery first joins the records about each log, drops repeated labels, and writes 2,048 to a record. A record that is no list, such as the word that erasures were missed, is carried once and last. A replica takes the records as a set, so it erases the same labels.

**Test.** `TestARecoveryTakesNoHeadForEachErasure`. Without the fix its fill takes 33 heads.

**Cost.** None.

## A log that is too small

The operator's helper, a model, read that nothing compared a recovery's labels with the room in its target. It would have failed only once that log was full, with nothing lost. The plan now refuses if one source alone has too many: `TestALogThatCannotHoldTheLabelsIsNotFilled`.
It was not run at that size, which is 15 million labels for each partition.
