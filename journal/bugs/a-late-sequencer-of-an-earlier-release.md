# A sequencer of 0.3.0 could start late, and outrun a lease

Class 1. [The first fix](rollback-outran-a-long-lease.md) left this gap.

**Cause.** A move at rest grants long leases, which a sequencer of 0.3.0 does not wait out. The leader polled its peers' releases, and the command checked them too. Neither could see a sequencer that started later.

**Fix.** A move at rest grants the long lease only in a log that reserves its heads. That log's snapshot or Raft log has a form that every earlier release refuses, and a sequencer applies its whole log before it leads.
So no such sequencer can move the fence once such a lease exists. That makes the polling task and the command's check needless.

The fields of Raft's envelope that 0.5.0 added are now required, so this release does not hear a sequencer of 0.4.0 or earlier at all. That also ends the known issue of a stuck leader whose followers all ran 0.4.0, since they cannot elect it.

**Not chosen.** A new format at the first start. It would have ended the way back to 0.5.0 in the middle of a roll.

**Cost.** Until the operator runs `keyferry reserve`, an upgraded log keeps short leases while its move is paused.

**What is left.** A long lease that a leader of 0.5.0 granted is as exposed as it was in that release, for one `idle_lease`.

**Test.** `TestAMoveAtRestKeepsShortLeasesWhileAnEarlierReleaseCanReadTheLog`.
