# An auditor stayed with a slow replica

Found by the core's tester, a model.

**How it showed.** Under an import, one voter's replies to the auditor came 1.3 s late. The auditor fell past `max_auditor_lag`, and the log refused phones. The same link, cut altogether, did no harm.

**Cause.** The auditor stayed with any replica that brought some progress.

**Fix.** It adds up by how much the log has outrun that replica, and moves on once that equals the cost of trying a dead one. Moving on after each slow call would pay that cost at every round.
A second reader saw that we also counted the auditor's own work against the replica. Only the wait counts now.

**Test.** `TestTheAuditorLeavesAReplicaThatIsSlowerThanTheLog`, which fails without the fix.

**Cost.** If every replica is too slow and one is dead, the auditor falls behind faster than before.
