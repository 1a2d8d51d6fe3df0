# The lead went round links that all kept stalling

K12, our own expected failure since 0.6.0.

**How it showed.** With every sequencer's link stalling for seconds, the lead changed about every ten seconds.

**Cause.** A follower passed its trial if that fell between two of its own stalls.

**Fix.** It must pass three trials, half a second apart. We did not use the budget for changes of leader, which would only have made them rarer.
Links that all stall, with over a second between stalls, can still pass the lead on.

**Test.** `TestALeaderStaysWhileEveryLinkKeepsStalling`, unchanged but for its mark.

**Cost.** A leader whose link alone is bad stays a second longer.
