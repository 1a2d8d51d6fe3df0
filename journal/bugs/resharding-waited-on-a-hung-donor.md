# Resharding waited on a hung donor for every partition

**Found by** a tester, a model: pages/03. Each gained partition took five minutes while one donor's disk hung, and updates stopped meanwhile.

**Cause.** A repair remembered a donor that had failed, and a resharding did not. A call that had taken its whole minute was also made five times.

**Fix.** Both use `failedDonors`, which lasts from one partition to the next. A call that has taken a minute is not repeated.

**Test.** `TestAReshardingWaitsOnlyOnceForADonorWhoseDiskHangs` fails without the fix. In the case, updates resume after 63 s.

**What is left.** That one minute, since a hung donor cannot be told sooner from a busy one.

**Cost.** A copy from a donor that stalls for a minute starts that partition again.
