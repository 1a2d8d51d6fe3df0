# A `Monitor` succeeded without asking again for a proof that had failed

Class 3. Found by the search for dishonest logs at seed 5,387,845, once in 200,000 seeds. It needs a log that lies, so it was not shown on a running cluster.

**How it showed.** A thief wrote 80 versions, and the log left the last out of some entries. The owner's `Monitor` met a failing proof four times, and still succeeded. The next `Monitor` raised the alarm.

**Cause.** After two failures an owner takes back the versions that are only claims, and reads them again, in case a claim was damaged. The round that read the last of them also finished monitoring those before. In a running log,
versions that are new in the last round are monitored by the next call, so the failing proof was not asked for again.

**Fix.** Once a proof about a label has failed in a call, that call also monitors the versions that it goes on to learn.

**Argument.** It only brings forward a check that the next call would make. A call in which no proof fails is as before.

**A wrong guess.** The rule's text blames the phone's latest lookup, whose own check had been made. We could have narrowed the rule for that, but a call that has seen a proof fail should not end in success without it.

**Test.** The seed, in `TestSeedsThatOnceHidALie`.

**Cost.** One round trip, after a failed proof.
