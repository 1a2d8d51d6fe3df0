# Restarted voters leave accounts frozen

Found by the tester of the suspects, a model, as suspects/05. Class 2. **It is open.**

**How it shows.** Two of three voters crash in a move, and restart. One epoch's accounts then take no updates for a lease, and for as long as any leaseholder is dead.

**Cause.** An epoch that advances the fence awaits its head during the crash. The earlier processes may never have heard of it, so the change of voters sets the cleared rank back to the last head's fence. The epoch still freezes its labels.

**Designs that we weighed, and did not build.**

| Design | Why not |
| --- | --- |
| Admit values again for ranks that are fenced and not cleared. | A mover's copy may be on its way, and the update would be lost. |
| Have voters name the announced rank as their fence. | Eight epochs' labels would need the leader at each lookup, and voters of 0.7.0 would not comply. |
| Clear those ranks again once the leases have run out. | It makes P3 depend on clocks at a server that runs once, and the accounts are still frozen for a lease. |
| Tell most voters of each partition the next fence before the epoch ends, and put it in every lease from then on. A change of voters then need not withdraw it. | It is the one to build. It adds a round trip to each epoch of a move, which must be measured at full size. A new leader must also know that the voters were told, which needs a new command, and so a release in which that is only read. |

**Test.** `TestNoAccountStaysFrozenAfterMostVotersRestartInAMove` is expected to fail.
