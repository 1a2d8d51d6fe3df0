# A leader that signed nothing kept its office

Found by the consensus tester, a model, as quorum/03, quorum/08 and quorum/12.

**How it showed.** Updates stopped beside two sound followers. The leader could not reach the witnesses after a cold start, had files from before two reshardings, or received no large packets.

**Cause.** Each of five detectors recognised one fault, and asked a follower to prove that it would do better. An unforeseen fault matched none, or blocked the proof.

**Fix.** One backstop, in `sequencer/progress.go`. After ten seconds with no head, the lead goes to the next sequencer in turn, within the budget for changes of leader.

**A wrong first try.** It handed over whatever the followers might say. Four fault tests failed, rightly: with most cells down or slow, elections cure nothing, and each wiped what `status` had to say.
We kept the tests. A follower is now passed over if it *says* that most cells or witnesses do not answer it. Its silence does not count against it.

A second tester, a model, then found that "unknown call" passed for silence. In a roll the lead went to 0.6.0, which ended all leases. Such a follower is now passed over: `TestTheLeadGoesToNoSequencerThatCannotSayWhetherItIsFit`.

**Argument.** A hand-over is an ordinary election, so safety does not rest on it. Two things live only in a leader's memory, the operator's word and its clearance, and it stays while either would be lost.

**Tests.** `TestALeaderThatGetsNoBallotsHandsOver` and `TestAColdStartEndsIfAnySequencerReachesTheWitnesses`, which failed before.

**Cost.** While most cells answer calls and none votes, the lead changes to no gain, in the end about once a minute.
