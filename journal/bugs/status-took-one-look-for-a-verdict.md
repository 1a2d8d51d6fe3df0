# `status` took one look at readiness for a verdict

`TestStatusCountsFrozenLabels` failed once on a slow machine. `status` listed every replica as ready, and also said that some labels had no ready replica.

It watches a log until it sees a new head, and any one of those looks could end it with an outage. With a lease of 500 ms, a busy replica is unready between two leases. The list of nodes came
from the first look, and from another call than the verdict did.

`status` now watches through unreadiness for as long as it does through an election. Servers that are down or loading still give a verdict at once. The list uses the same test as the verdict,
and after an outage the same look. The test itself is unchanged. We found the cause by reading, and repeated it in a test with a fake clock, not on a slow machine.

That was half of the kind. Beside a load of 350 on 32 cores, with syncs of several seconds, the same test failed again, and so did two others: running nodes took over 2 s to answer and were called down,
or a witness was late with one head. The command now looks up to three times at an outage that has a silent node or a waiting leader.
Two more tests failed in that run, when a lookup and `migrate wait` met stalls longer than their patience. We left those: `TestADryRecoveryChangesNothingAndARealOneCountsEachLabelOnce` and `TestASealedLogThatARecoveryLeftStaysWhileAnEarlierOneNeedsIt`.
