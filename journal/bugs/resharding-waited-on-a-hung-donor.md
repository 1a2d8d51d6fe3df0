# Resharding waited on a hung donor for every partition

**Found by** a tester, a model: pages/03. Each gained partition took five minutes while one donor's disk hung, and updates stopped meanwhile.

**Cause.** A repair remembered a donor that had failed, and a resharding did not. A call that had taken its whole minute was also made five times.

**Fix.** Both use `failedDonors`, which lasts from one partition to the next. A call that has taken a minute is not repeated.

**Test.** `TestAReshardingWaitsOnlyOnceForADonorWhoseDiskHangs` fails without the fix. In the case, updates resume after 63 s.

**The second fix.** A hung donor cannot be told from a slow one, so we had left that minute. But a copy need not tell them apart. It now gives a call 5 s, then 20 s once a donor has failed, and then a minute.
Having the donor report its own hung disk would need a new detector, and donors of 0.6.0 would not have it. `TestAReshardingLeavesAHungDonorWithinSeconds` fails without this.

**Cost.** A copy from a donor that stalls for that long starts its partition again, from another donor. If all donors are slow, that happens twice more than before in a repair or a resharding.

**The third fix.** Lookup servers still waited the whole minute, as we saw by reading. The patience now lives in `CallDonor`, for both roles, and grows only when it has run out. `TestALookupServerLeavesAHungDonorWithinSeconds` fails without that, and
`TestALookupServerLoadsFromItsOnlyDonorThoughThatIsSlow` guards the other side. If every donor is slow, a load starts its unfinished partitions up to twice more. This was not shown on real processes.
