# A log that retired during `Monitor` put off an owner's caveat

Class 3. Found by the search for dishonest logs at seed 5,428,928. It needs a move, a seal and a retirement within one call, and was not shown on a running cluster.

**How it showed.** An owner had looked up a key that a recovery then lost. Its `Monitor` read the label, and was held up while that log retired. It succeeded with no `CaveatReverted`.

**Cause.** The comparison with the lost value comes after the logs are checked. It found the log gone, which sent the account on to the next. An owner that has yet to read a log's copy leaves the caveat to monitoring, and that was over.
The doubt stood, so the caveat was left to the next call.

**Fix.** `Monitor` checks the chain once more if a label in doubt has left the log in which it was seen, as it already did for a seal that it had missed. It then compares again.

**Argument.** It only brings forward what the next call would do, and at most once.

**Test.** The seed, in `TestSeedsThatOnceHidALie`.

**Cost.** One more pass, in that case alone.
