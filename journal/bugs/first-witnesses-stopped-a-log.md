# A log's first witnesses stopped it

The tester of quorums, a model, listed three witnesses behind a closed firewall (quorum/11). All updates stopped, and `init` refused to take them back.

**Cause.** A panel with no seats consented only if no witness was listed, and `init` went by the file and not by the seats.

**Fix.** A sequencer that started with no witnesses listed goes on signing while there are no seats, most witnesses are silent and none objects. `init` lets witnesses go that the leader has never seated.

**Argument.** Letting every empty panel consent would be unsafe: a log restored from before its seating would sign past silent witnesses. But a process that started with none listed
would sign just the same if it had never been given the new list, so this allows no signature that was not already possible. A process that starts with the list still waits.

**Cost.** Updates pause for up to two seconds, until each new witness has been asked once.

**Tests.** `TestALogGoesOnUntilItsFirstWitnessesAnswer` and `TestWitnessesThatNeverCountedCanBeTakenBack`.
