# A killed repeat had no extent

Found by a tester of the erasures' fixes, a model.

**How it showed.** A thief erased a label. The operator erased it too, and the command was killed. Once the thief's erasure was withdrawn, a recovery asked nothing and served the key again.

**Cause.** Until a log takes a repeat, its record covers nothing there, so that no recovery destroys a spared value. It relied on the first attempt's record, which the withdrawal took away.

**Fix.** Such a repeat covers what the attempts before it are sure to cover, withdrawn or not, and nothing after its own start. If all their records are lost, it may be meant for any version up to its start, so a recovery asks.
The repeat is incomplete, so it destroys nothing unless the operator names it. The record's format is unchanged, so this holds for those of 0.7.0 too.

We did not let a repeat simply cover all up to its start. A start that no head dates would then have made a spared value doubtful.

**Our first fix was partial.** Seed 20 of `TestRecoverySeeds` had an older, complete erasure of the same label, which made the repeat redundant. An erasure now does that only if the repeat did not also follow a later one.

**Cost.** A recovery names a failed erasure's failed repeats too, and each must be applied or withdrawn.

**Beside it.** `recover --stolen` said that only a clock dated a thief's complete erasure, since `Undated` also returned those that heads show to cover a value. It no longer does.

**Tests.** `TestARecoveryAsksAboutAKilledErasureThatFollowedAThiefs` and `TestARecoveryDoesNotSayThatOnlyAClockDatesAThiefsErasure` failed before their fixes.
`TestAKilledRepeatTakesNoExtentFromALaterErasure` guards the spared value.
Without the fix, 1 of the seeds 0 to 29 of `TestRecoverySeeds` fails. On real processes both bugs showed before their fixes, and neither does now.
