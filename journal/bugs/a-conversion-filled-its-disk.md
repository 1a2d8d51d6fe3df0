# A conversion filled its disk

The tester of upgrades, a model, gave a replica of 0.5.0 the room that it asked for, and then neither release ran (upgrade/02). The check counted the journal only for partitions with no files.
It now counts all of it, so it may ask for more than it needs. Our first attempt added that to the room for one partition, and refused a disk that an existing test shows to be enough. The two are not needed at once.
`TestTheJournalCountsAlsoForPartitionsThatHaveFiles` shows it.
