# A lost receipt was recorded again, with too low a count

**Found** by the clients' tester, a model. A recovery lost a receipt for 1 of 4 devices, and two more had been counted since. `receipt record` ran before the
registrar had the recovery's last revision, and recorded 1 of 4 for good.

**Cause.** The registrar [forgets a lost receipt](a-registrar-drafted-a-lost-receipt.md) only once its cluster file shows the loss. Until then it gives that receipt as its draft.

**Fix.** The command has just read each cohort's count, and counts only grow. So it refuses a draft with fewer, and says to give the registrar its `config/`.

**Not chosen:** having the registrar ask the logs again. With its old cluster file it may not know the log to ask.

**Test.** `TestALostReceiptThatCountsTooFewIsNotRecordedAgain`, which recorded the receipt without the fix.

**Cost.** If another operator records a receipt between the count and the draft, the command can be refused once.
