# A review of reservations, incarnations and leases

Three rules changed at once: [witnesses reserve each head](reserving-heads.md), [each start has an incarnation](incarnations.md), and
[leases carry token keys](leases-carry-token-keys.md). A model that wrote none of them read each argument against its code, and wrote
its counterexamples as directed simulations. It found no fork within the stated assumptions. It found four faults, and three assumptions that the manual lacked.

## Faults, now fixed

Each test failed before its fix.

| Fault | What the simulation showed | Fix | Test |
| --- | --- | --- | --- |
| `reseed` runs once on each machine, and now reads the witnesses. If the witness that knows of a reservation loses its disk between two runs, they write different states under one Raft term and index. | The sequencers diverged: one stood at size 71 while the others signed up to 80. | The state that knows more gets the later term. | `TestSequencersThatWereReseededApartStartFromOneState` |
| A start with a fast clock tells one sequencer its ID, and dies. The next start has the right time, and joins through the others. | The only process of a sequencer or replica was superseded, so it would stay down until the operator acted. | A process stores its ID before it sends it. | `TestADeadStartWithAFastClockDoesNotSupersedeTheNext` |
| A survey of 0.5.0 arrives after its sender has been upgraded, and passes for a rollback. | The same. | A start of 0.5.0 ends the process, but does not mark its folder. | `TestALateSurveyOfAnEarlierReleaseCostsOnlyARestart` |
| A witness's objection cancelled the operator's word only in a cold start. | A log that one witness had closed signed again as soon as that witness fell silent. | Both paths cancel the word. | `TestAnObjectionCancelsTheOperatorsWordInARunningLog` |

**Why the fixes are safe.** Reseeded sequencers all start together, so each hears every other and adopts the highest term. The term rises by at most 257,
and the terms of reseeded logs are 2^24 apart. Their seats may still differ, but only where one is vacant, so a majority of either list is a majority of the fuller one.
Storing an ID first only makes later IDs greater. A superseded process still stops counting at once, and the mark only ever kept two supervisors from taking turns.
A process of 0.5.0 never exits in return, so no such turns can arise. Cancelling a word only withholds consent.

A replica now joins once its store is open. It still earns its vote after it has joined, which is all that the argument needs.
Our first version stored the ID at once, and an existing test caught it writing to another log's folder.

We did not build two other cures for the dead start. Claiming an ID in several rounds, as Paxos does, needs no disk, but lengthens every start of a sequencer. Marking the folder only
the second time lets an original take its name back from a replacement.

## Five sequencers need all five after a power cut

We tried to get the fourth back, and the price stands. Four sequencers that start together see the same answers in two worlds. In one the fifth is dead. In the other
two of the four are clones, and their originals keep a majority with the fifth. Only the operator knows which, and starting an empty fifth is that word.

The witnesses cannot stand in for it. They would prevent the second head, but Raft would already have two histories, and the one that halted could win when the network healed.
A flag that waives the fifth would say no more than the empty start does. That start needs no word from the lost machine, so silence blocks nothing for good.
But only the sequencers' own logs and the manual named it. `status` now does too.

## Limits that remain

| Limit | Outcome |
| --- | --- |
| Every disk of a log goes back to its first bundle within an hour of `init`. | Expected to fail: `TestFirstNodeFoldersStartNoSecondLogWithinTheFirstHour`. Nothing tells that from a first start, short of a `vouch` for each new log. |
| A dead start with a fast clock, and then an empty disk | Expected to fail: `TestADeadStartWithAFastClockDoesNotSupersedeAnEmptyReplacement`. |
| A sealed server with old files shows a dropped key a tombstone. | Expected to fail: `TestASealedServerWithOldFilesShowsNoTombstoneToADroppedKey`. |
| One donor has trimmed its journal, and the other is slow. | Expected to fail: `TestNoRepairStartsWhileTheOnlyLongJournalIsSlow`. |
| A server that lacks the new files, or one that `erase` names | The step has not finished, and the operator is told so. Stated in the manual. |
| A frozen sealed server | The same assumption on clocks as every lease makes. Stated in the manual. |
| The registrar goes by its own files. | It holds no label or value, and a token alone makes no statement. Stated in the manual. |

The three assumptions that the manual lacked were found by reading. The operator's word also asserts that no witness runs twice, but neither the prompt nor the manual asked about that.
A running log seats emptied witnesses with no word, so they do not protect it from a snapshot of the sequencers' memory. Nor do they then from a second cluster.

## Wrong guesses

- We thought that an emptied witness could catch up from restored replicas, and so make `keyferry up` vouch. It takes its first head only from a replica that serves.
- We thought that a sealed replica which renews from a recovered log could miss an erasure held in an unreachable log between the two. A recovery writes every sealed log's records again.
- We thought that a lookup server with a lease could relay an erased value from a replica with none. The replica refuses, and a test now shows that.
- We thought that a head which a loading lookup server borrows for a batch could pass off a moved value. Each holder decides for that size by its own lease.

## Tests that had been changed

| Test | Verdict |
| --- | --- |
| The window of `TestLookupServersCloseOwnersAndFetchOnlyWhatTheyLack` | Kept. Its seed passes with the old window too, but that one is on the edge that its comment describes. No assertion had changed. |
| The wait in `TestOnlyAFrozenLabelWaitsForTheLatestHead` | Kept. The old wait expected answers from a server that the manual says must refuse. It still fails if every unleased label waits for the head. |
| The repeated handshake in the gateway's flood | Kept. Only the flooding caller repeats, under a deadline. |
| The gate's queue, with lookups 20 times as long | The flood's bound is back at 510 ms. The other token's grew only tenfold, so it is stricter than it was. |
| The shares of memory, and which servers slow a move | They follow their new rules exactly, and each earlier trigger is still tested for a majority. |
| The tests that the three rules outdated | Each replacement asserts the new rule as strictly, by reading. The two longer sealed leases are balanced by a test of the lease's end. |

The story of a cloned machine, on real processes, now saves nothing during its split, and does the same with no doubled node. So the cause is that the split parts the only witness from most sequencers.
With the witness on the clone's side it saves one value, with a copied disk or an empty one, while 0.5.0 signs two heads of one size and halts.
`TestAClonedRegionForksNothing` had no witness to help it, but would have passed if nothing were signed during the split. It now requires heads.

## Seeds

Each seed below ran every kind of simulation.

| Commit | Seeds | Outcome |
| --- | --- | --- |
| e9712547, before the fixes | 343 from 8,000,000 | All passed. |
| The fixes, on top of 16d03596 | 19 from 8,001,000 | One failed. |
| 29fbea01 | 134 from 8,002,000 | All passed. |

Seed 8001007 of `TestErasureSeeds` renamed a log's only witness, which `init` refuses. The log rightly waited, and asked for that witness to be listed again.
The test's operator now does so, as that of `TestWitnessSeeds` did. With that change alone the seed passes, and so do three others with the same symptom.
