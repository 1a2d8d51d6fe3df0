# A fork in a retired log had no evidence

Case forks/08, class 3. Found by the forks tester, a model.

**How it showed.** A head that the archive refuted, or that lay past the final one, gave an alarm with nothing for `keyferry evidence`.

**Cause.** The format had no exhibit for either.

**Fix.** `keyferry fork 3` adds two: the final head with a proof that it extends other subtrees, which the archive's reader had just built
and thrown away; and the proof of a seal beside a longer head. A device's own proof of a seal rests on its view, so it fetches one that
stands alone, from the archive or the log. The alarm is stored before that request, and again with the evidence.

The verifier used to refuse an ordinary answer at a head past the final one without returning that head, and now names it in its error. A
false seal that the successor's record refutes gets the same evidence (case alarms/05, found by the tester of the alarms, a model). The test is
`TestAFalseSealThatTheRecordRefutesHasEvidence`.

**Tests.** `TestAForkInARetiredLogHasEvidence`, `TestAHeadPastTheSealOfALiveLogHasEvidence` and
`TestARetiredLogThatComesBackAndRunsOnLeavesEvidence`. `TestNoTwoHeadsOfOneHistoryMakeEvidence`
checks the other direction.

**Cost.** Earlier releases cannot check the new kinds.
