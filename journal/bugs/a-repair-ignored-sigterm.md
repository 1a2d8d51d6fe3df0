# A repair ignored SIGTERM

**Found by** a tester, a model: pages/11. A replica that was repairing still ran a minute after the signal.

**Cause.** The process waited for checks, sweeps and replays that heed no context.

**Fix.** `keyferry node` exits 19 seconds after the signal, plus `--linger`, whatever is under way. A node's files survive a kill anywhere.
Passing a context through each long step would have left out a hung disk, and any step that is added later.

**Test.** `TestANodeStopsInTimeWhateverItIsDoing` covers the limit, and only the case covers its use by the command. The case passes.

**Cost.** Such a node still takes those 19 seconds.
