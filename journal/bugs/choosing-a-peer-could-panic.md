# Choosing a peer could panic

**Found** by a tester, a model, by reading. Millions of requests to real servers did not show it. A test with one busy rival shows it at once.

**Cause.** `Peers.Choose` read each node's free places twice. If another call took the last place in between, there was no candidate. The call then went to a later tier, such as the voters, or the process panicked if there was none.

**Fix.** The node that was seen to have room stays a candidate.

**Test.** `TestANodeIsChosenWhileOtherCallsTakeItsLastPlace` panicked without the fix. It needs two cores to do so.

**Cost.** None.
