# A rival draft took the recorded receipt's tally

**Found by** a model that read `retire/cohort.go`. It reproduced in the simulation.

**How it showed.** Two operators drafted a receipt with different counts of an excepted cohort. One recorded its receipt, while the other went on fetching evidence. A minute later, phones were still told that the statements were being put in order.

**Cause.** A cohort has one tally at a time. The second operator's request replaced it, and nothing made the recorded one again until the registrar's next change.

**Fix.** Once the registrar knows the recorded receipt, it makes no other tally. It tells the second operator to run the command again, which fetches that receipt.

Before a receipt is recorded, two drafts can still take turns, and by reading one command may fail on a closed file. Its evidence is verified before anything is recorded, so a repeat is all that it costs.

**Test.** `TestARivalDraftCostsNoPhoneItsProof` fails without the fix. **Cost.** None.
