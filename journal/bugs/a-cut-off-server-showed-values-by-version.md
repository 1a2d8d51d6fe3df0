# A cut-off server showed values by their version

**Found by** a tester, a model: admitted/13, which is part of K43.

**How it showed.** A replica that only phones could reach refused lookups once its lease had ended. Six leases later it still gave
an erased value, and another label's current key, to a token of a dropped key that asked for them by version.

**Cause.** In a running log only a search for the current value needed a lease. But a lease is also how a server learns of dropped keys.

**Fix.** A running log's server shows a user's value only within one `idle_lease` of asking for a lease that it got. `Path.withhold`
checks that for every kind of request, once the label's record is open. Heads, tombstones and monitoring that shows no value need no lease.

**Why it is safe.** The rule only adds refusals, and changes no lease. Each lease names the token keys, which the server learns before
the lease counts. So a value goes only to a key that the leader trusted within the last `idle_lease`. In a move leases are shorter, but
the rule keeps to `idle_lease`, so that an election does not stop owners' monitoring.

**Test.** `TestAServerThatIsCutOffShowsNoValueByItsVersion` was an expected failure until this fix. The case passes.

**The fix caused a bug,** which a reviewer, a model, showed. An owner that has missed a version reads it in the old log before it updates a
moved label. So an old log with no leader stopped updates in the new one. A moving log's server now takes the next log's lease
while its own has no leader. That names the token keys.
We wrongly took that for enough, since a server that has left the cluster file gets no such lease. A reviewer, a model, showed that a machine which was replaced
under its name does, and then shows erased values for good. So most voters must also show that the server lacks no epoch, and with only one voter
it must have heard of no later revision. `TestTheNextLogsLeaseIsNotEnoughForAServerThatIsCutOffFromItsOwn` fails without that.
The allowance that took "unknown call" from a replica of 0.5.0 for such a lease is gone, since a replica that is starting says that too.
`TestAMovingLogWithNoLeaderShowsValuesUnderTheNextLogsLease` fails without this, and the reviewer's case passes.

**A replaced only voter** that had the latest files still took its own word. So in a log with one voting cell, that lease now shows only a label that has a tombstone, and only
after the next log has said, for that request, that the label's first version there is not erased.
That is safe because a tombstone follows its copy, and an erasure succeeds only once the next log has destroyed that copy too. The next log answers at its leader's latest head.

We rejected having the voter, or the next log, call the voter's listed address: a connection to the old machine can outlive the change. Giving an only voter no such lease would bring back the bug above.

`TestAReplacedOnlyVoterWithTheLatestFilesShowsNoErasedValue` fails without this, for a moved label and an unmoved one. It replaces the expected failure, which replaced no machine and erased nothing, and so forbade what owners need.
The cost is one call for each such request while the old log has no leader. The owner of an erased label cannot then read the versions that it missed, and so cannot update. Meanwhile unmoved labels show no past value, and none does beside a next log of 0.6.0.
`erase --sparing-later` can leave the copy alone, so such a machine can still show the versions that it destroyed.

**Cost.** While neither a log nor its successor has had a leader for `idle_lease`, owners cannot read the versions that they have missed.
Such a request also reads the clocks once, which was not measured.

**The registrar** took no lease, so with restored files it accepted a dropped key. It now asks a running log's replicas for one before it honours its first
token, and refuses until then. Replicas of 0.6.0 give it none, so in a roll it goes by its files, and asks again for each request.
At first one such refusal ended the check until a restart, which a tester, a model, found by reading. `TestARegistrarWithOldFilesHonoursNoDroppedKey`
covers that check. It was not tried on a restored registrar's real process.

**What is left.** A server whose two clocks both stood still can show values, and honour a dropped key, for the rest of one lease, if it thaws cut off. That holds in a sealed log too.
Its state is then just what it was before the freeze, and the holder of a dropped key chooses what its request says of the time. So no server that ever answers alone can refuse.
Asking the leader for every request would end the lookups that outlive a fault, which is what leases are for. [The attempt for K42](../the-clock-that-leases-need.md) is the same problem.
`TestAThawedServerHonoursNoDroppedKeyWhenBothItsClocksAreBehind` is the expected failure. It first shows that a sound wall clock is enough.
