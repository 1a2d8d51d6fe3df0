# `reserve` ended before the witnesses counted

**Found by** a tester, a model, which saw it once. It reproduced at the first try.

**How it showed.** The sequencers restarted just after `keyferry reserve`, and the log asked for `vouch` although its witness had kept running.

**Cause.** The command returned once the step was committed. Witnesses get their seats only with the next head.

**Fix.** It waits until the leader counts most of them, and exits with 3 if that takes over a minute.

**Test.** `TestALogNeedsNoWordJustAfterItHasBegunToReserve` fails without the fix. **Cost.** The command takes about one period more.
