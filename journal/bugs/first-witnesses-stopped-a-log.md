# A log's first witnesses stopped it

The tester of quorums, a model, listed three witnesses behind a closed firewall (quorum/11). All updates stopped, and `init` refused to take them back.

**Cause.** A panel with no seats consented only if no witness was listed, and `init` went by the file and not by the seats.

**Fix, in part.** `init` lets witnesses go that the leader has never seated. Updates still stop until then, so the case still fails.

**What failed.** We let a sequencer that had started with no witnesses go on signing while they were silent. We argued that it would sign just the same if it had never been given the list.
A reviewer, a model, showed what that missed. `recover` goes by the list, so it closed those witnesses and asked for no waiver, and the closed log went on confirming updates. That is worse than the outage, so we undid it.
A further attempt must first have a recovery count only witnesses that have reserved a head.

**Tests.** `TestWitnessesThatNeverCountedCanBeTakenBack`. `TestALogGoesOnUntilItsFirstWitnessesAnswer` is expected to fail.

**Cost.** None, since the part that stayed only lifts a refusal.
