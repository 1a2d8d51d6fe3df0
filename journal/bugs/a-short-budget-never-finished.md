# A short budget never finished monitoring

Case argued/13 (N28), class 2. We had argued it, and the tester of argued bugs, a model, showed it.

**How it showed.** With time for about three round trips, in a move, forty calls of `MonitorWithin` in a row were paused.

**Cause.** Each call checks the device's own labels afresh, and did so in one log after another, before any contact. The last log's turn
never came.

**Fix.** The device stores that a call ran out of time. The next starts every log at once, asks about contacts from its first round, and
checks a later log again only if an earlier one has sent a label on. So it needs one round trip for each owned label, however many logs and
contacts there are.

Counting the owner's check as done for the pass was the other way. It would put off the finding of a forged key for as long as the pass lasts.

Our first version still never finished. The two logs' rounds each replaced the account, and so made the other start again. A round that
changes nothing now leaves it alone.

**Test.** `TestABudgetOfOneRoundTripFinishesInAMove`.

**Cost.** A hurried call may ask twice about a page of contacts, if the log was sealed meanwhile.

**After a recovery** the least budget again never finished (proofs/05, class 3, found by the tester of proofs, a model). Each process read the list of doubts after its last round, and stores none of it. A call that follows one which ran out now asks for
the list in the owner's own round, at a head that already holds the copy, and so the whole list. A list that is split still takes a round trip for each further level, which the manual says. Storing the verdict would have needed a new format.
The test is `TestABudgetOfOneRoundTripFinishesAfterARecovery`, and no request is added.

**The steps after the logs** were the same fault twice more (handsets/02 and 06, class 3, found by the tester of handsets, a model). A hurried call still compared the contacts that a recovery had left in doubt, the notice, and the earlier logs'
final heads only once every log had been checked, and its time had gone by then. So it never reported a revived key, and after a second move never closed a log. Those steps now run beside the logs, from what earlier calls have stored. The copy of a contact
that has changed since is asked for beside its lookup, and all the final heads in one round. A record that the live log has shown once is not read again after a restart, since the device had stored that and follows it like any other.

**Argument.** Each step is a lookup or a read that the app could have made during `Monitor` by itself, and rounds that overlap are reconciled as ever. An owned label is still judged after its log has been checked. If the call learns of a log or a seal,
it compares the final heads again before it closes anything. The tests are `TestABudgetOfOneRoundTripReportsTheContactsThatARecoveryTookBack` and `TestABudgetOfOneRoundTripClosesEveryLogOfAChain`. Reading a receipt still takes two round trips
after the logs, once for each retirement that the device slept through, and the manual now counts them.
