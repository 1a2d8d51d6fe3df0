# No repair for being slow

## The problem

A tester of regions, a model, cut one region off for 30 s. In 4 of 12 returns a sound replica left service for a whole repair, though the other cells' journals reached back three minutes.
A repair first checks every file, which for a replica of 17 GB would take minutes.

The replica judged from stale evidence. A sequencer had said that it had trimmed the next epoch, as it does after seconds. The cells had timed out earlier in the same round, before the network returned.
Then a survey showed that they were ahead, and nobody asked whether their journals reached back. Donors that are too slow to send their journals look the same, so overload could start repairs, which add load.

## Options

| Option | Verdict |
| --- | --- |
| Conclude only after a whole round that began once the sequencer had refused. | It mends the partition, and still repairs when the donors are slow. |
| Repair only when every donor says that it has trimmed. | One dead cell would keep a replica from ever being repaired. |
| **Ask the journals at the moment of deciding, and use those that have the record.** | Chosen. |

`chooseJournals` is the decision. For each partition it takes the best answer: a replica has the next record, lacks it, or is unknown. If all partitions have a journal, the replica pulls from those, of whichever cells.
If one partition's best answer is "lacks", it repairs. Otherwise it waits. A donor that is itself being repaired has no feed, and counts as lacking, since only a repair can read its files.
A lookup server asks the same before it loads again.

Slowness still contributed in one case: one donor had really trimmed the record, and the only other was silent for the question. We thought that we could not tell that from a dead donor.
But a replica asks only the donors that have just answered its survey, so each of them is alive. Their silence now outranks "lacks" for a minute, and a dead donor delays nothing.
The wait is bounded, since a donor whose disk hangs could answer surveys for ever (`TestAJournalThatNeverAnswersOnlyDelaysARepair`). Waiting changes no data, and the replica casts no vote while it is behind.

## How far behind a replica may fall

Three minutes of journal are too few once a move no longer waits for a slow cell. So a donor notes where its journal is read, and keeps it from there for two minutes more. The bound is the one that copies
already had: the size of the store or 512 MiB, whichever is larger, and half the free disk. Past that a copy is cheaper. A replica that is silent for over three minutes may still need a repair.
At first every read counted. A test that polls one place until it is trimmed then never ended, and a stuck peer would have pinned the journal likewise. Only the first read of a place counts now.

## A repair that waited for a trimmed epoch

A repair must put the epoch that the replica may have voted on into its new journal. If no journal and no sequencer had that epoch for some gained partition, it waited for ever. It now goes on to the next later head that a source has.
Choosing the later head always would be simpler, but fails where the replica's own partitions cannot be brought that far, and the pending epoch can be had. So it is the second choice.

## The argument

Catching up from other journals uses the checks of any pull: each epoch must extend the chain, and each head must be signed and agree with the store. Keeping a journal longer deletes nothing, and an erasure
already blanks every segment. A later signed head settles the pending epoch, so no second vote for that size can follow. An ordinary repair takes the same step whenever the log has gone on without the replica.
If the sequencers and the replicas are seen to differ about the epoch, the repair still waits.

## Tests

`TestAReplicaThatWasCutOffStartsNoRepair` ends a partition at fourteen moments of a round. It, `TestSlowSourcesStartNoRepair` and `TestAVoterCatchesUpFromTwoCellsThatEachLackAReplica` fail if a donor's being ahead is enough for a repair.
`TestAJournalIsKeptWhileASlowPeerReadsIt` and `TestARepairChoosesALaterHeadIfNobodyHasTheEpochThatItVotedOn` each fail without their own change.
