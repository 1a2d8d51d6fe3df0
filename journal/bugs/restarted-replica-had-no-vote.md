# Beside a dead cell, a restarted replica never got its vote back

Case record/01, class 2, and N18's empty or old peer. Found by the record tester, a model.

**How it showed.** With one cell of three down, a clean restart in another stopped all updates until the first came back. Every node said
`ready`, and none logged a word.

**Cause.** A replica cannot tell that its disk is old, so it voted only after hearing from both other cells. That guards against sequencers that
were restored, but it was applied to every start.

**Fix.** A replica also earns its vote once it holds the epoch after a head that the leader has named in a lease. The peers' rule stays beside it, and
whichever is met first counts. After three seconds without a vote it says which cells it waits for, in its log and in `status`, and neither `status`
nor the movers count it as a voter.

## The argument

An earned vote must mean that the replica's disk has every epoch that it voted for in an earlier life and that has, or may still get, a head. The cold
start relies on just that: a later head had a majority of cells, and the leader hears from a majority that have earned their votes.

Take a lease that was asked for after the replica started, and names size S. Only a leader that has ruled out a later head grants one, after a round of
Raft. So no head beyond S existed at that instant. An epoch ends only once the one before has its head, so no epoch beyond S+1 existed either. Every
earlier vote was cast before that instant, and is for an epoch up to S+1. Such a vote may still be in the leader's tally, or on its way, which is why S is
not enough. Holding S+1 epochs covers them all. The leader ends that epoch without any vote, so the wait cannot deadlock.

If the sequencers go back between the lease and the pull, they are cold and end no epoch, so they can give only the same epoch or none. If they are
cleared in the meantime, the epoch voted on has no head and never will.

A cold leader grants no lease, so a cold start still goes by the peers. Leaders of 0.4.0 grant leases on the same terms, so no call changed.

**Should an empty or old peer count?** Under the peers' rule it still does. For that to mislead, both cells of a head's majority must have lost it, and the
sequencers too. That is a restore of the cells, and every cold start asks the witnesses or the operator about that, whatever the cells say. Since a witness
that is behind no longer counts, the cells' rule is not the last defence in any such case. Not counting an empty peer would gain nothing, as it soon looks
like an old one, and would leave no way to replace a dead replica in a cold start.

**Tests.** `TestAReplicaRestartsBesideADeadCell`, `TestAReplicaHasNoVoteUntilItHoldsTheEpochAfterTheLeadersHead` and
`TestAReplicaSaysWhichCellAColdStartWaitsFor` fail on the old code. `TestRestoreSeeds` and `TestAnEmptyCellDoesNotHelpRestoredSequencers` hold as before.

**Cost.** A few more requests for a lease at each start. Not measured.
