# Restarted voters leave accounts frozen

Found by the tester of the suspects, a model, as suspects/05. Class 2.

**How it shows.** Two of three voters crash in a move, and restart. One epoch's accounts then take no updates for a lease, and for as long as any leaseholder is dead.

**Cause.** An epoch that advances the fence awaits its head during the crash. The earlier processes may never have heard of it, so the change of voters sets the cleared rank back to the last head's fence. The epoch still freezes its labels.

**Fix.** Before an epoch advances the fence, the leader *forewarns* the voters: it tells them the new fence, and they name no lower one from then on. If most of each partition's voters
do not answer within a second, the epoch leaves the fence where it is. The epoch's end records the forewarned rank, and every lease names it. After a change of voters, any leader clears the ranks below it again at once.

**Argument.** Let F be a forewarned rank, and S the voters' serial number when it was told. F is at most the cleared rank, so every leaseholder has acknowledged a horizon of at least F, and S.
It remains to show that any majority of words under one serial number, S or later, includes a fence of at least F once a tombstone below F exists.

- Under S, most voters of each partition answered the forewarning. An answer counts only from the process that S records, and only if the leader then knows of no later one. Earlier processes get no lease under S.
  A later process joins after that, so its first lease as a voter comes after the leader began to put F in its leases. So every process of those voters that can speak under S names F.
- No later number is committed between the forewarning and the epoch's end, since one task does both. A process speaks under a later number only with a lease that has it, and such a lease comes from a state that has F.

So no clock is needed, and no acknowledgement of the new voters. Nothing thaws, and the fence never goes back.

**The record.** We had thought that this needed a new command, and so two releases. But the end of an epoch still has the field `Leases.Move`, which only a leader of 0.6.1 set. Release 0.7.0 keeps its greatest value,
and never uses it once clearing has started. It now holds 2^62 plus the rank. The clearing again is an ordinary `Clear`, so a sequencer of 0.7.0 computes the same state.

**Designs that we weighed.**

| Design | Why not |
| --- | --- |
| Admit values again for ranks that are fenced and not cleared. | A mover's copy may be on its way, and the update would be lost. |
| Have voters name the announced rank as their fence. | Eight epochs' labels would need the leader at each lookup, and voters of 0.7.0 would not comply. |
| Clear those ranks again once the leases have run out. | It makes P3 depend on clocks at a server that runs once, and the accounts are still frozen for a lease. |
| Keep the forewarned rank in the leader's memory alone. | A power cut takes the leader with the voters, and that is the likeliest case. |
| Wait only briefly, and use late answers in the next epoch. | The pacer counts from the last fence, so distant voters would halve the pace. |

**What failed.** The first version forewarned the fence that the pacer asked for, which the plan bounds only later. In a pause, writable labels then needed the leader, as `TestOnlyAFrozenLabelWaitsForTheLatestHead` showed.
The fence's tester, a model, then cut the leader's calls to two voters that could still call it. The move stood, and `status` said that nothing was needed. After three such epochs it now names the voters,
as `TestTheLeaderNamesTheVotersThatItCannotForewarn` checks. The leader does not give way for this alone.

**What is left.** While a voter of 0.7.0 is needed for the majority, or the leader runs 0.7.0, an epoch is not forewarned, and the bug stays. Such a leader's leases do not name F either.
That matters only if it leads while the forewarned epoch awaits its head, most voters start without that epoch and are replaced in their turn, and an upgraded leader then takes over.
The very last rank is never forewarned, because a lease that names the end tells other logs' servers that this one takes no more writes.

**Cost.** One small call to each voter in each epoch of a move. The epoch ends one round trip later, and takes writes meanwhile. A label needs the leader's word from that much earlier.
A move stands still while the leader cannot call most voters. None of this has been measured at full size.

**Tests.** `TestNoAccountStaysFrozenAfterMostVotersRestartInAMove` has two new cases, since in the first the fence now stays. Both fail unless the leader clears the ranks again.
`TestALeaseNamesTheFenceOfTheEpochThatAwaitsItsHead` fails without the leases' part. `TestForewarnedSeeds` replaces most voters that lack the epoch, and catches the planted bug `ignored-forewarning` in eight seeds of ten.
