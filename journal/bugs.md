# Bugs, and what found them

These are the bugs that a commit or an entry records, the worst kinds first. Bugs that we planted, and
designs that were only slow, are in the entries. A test written along with the code found few of the
serious ones: those took a reading with one question in mind, the simulation, or another kind of load.

| Kind | Bug | Found by | Fix, and more |
| --- | --- | --- | --- |
| Fork | A replica that began to rebuild hid its head and copied from any cell, so restored sequencers could sign second roots. | Reading, then a scripted simulation | 556d66d, [review](review-of-safety.md) |
| | A replica left behind on a fork wiped the only evidence of it. | Reading, then a test | 556d66d |
| | A witness's evidence stopped nothing until the leader changed. | Reading, then a test | 5780c4e |
| | An acknowledgement from before a restart could still complete a Raft majority. | On paper, then a test | [Recovery](restart-recovery.md) |
| | A recovering sequencer could fetch entries of a later term than it saved. We found no way for that to lose one. | Reading. It has no test. | [Review](review-of-safety.md) |
| | A replica's failed sync was ignored along with a bad feed's error. | Reading. It has no test. | [Review](review-of-safety.md) |
| Lost or repeated update | The client reported an update as saved because another device had written the same bytes months before. | Replaying a random trace | f1685e0, [fleet](fleet.md) |
| | An update that the network delivered twice was saved, and reported as a conflict. | The simulation, seed 179 | 5287bc0 |
| | That fix left one case in doubt, and a retry then applied the value twice. Updates now carry a nonce. | The simulation, 1 of 100,012 seeds | b5fe9c1 |
| | Two of 203,000 updates were applied twice. By reading, it is the bug above. | The independent check, in an overloaded move | 5287bc0, [baseline](baseline.md) |
| Stale answer | An absence at a sealed log's final head was returned as current, if the search for the seal met a lagging replica. | The simulation, 4 of 2,400 seeds | f1685e0, [catching up](catching-up.md) |
| | A leader paused between reading its clock and its state would date a move before a lease that it had granted. | Reading. It has no test. | [Review](review-of-safety.md) |
| Lie not caught | A log could escape contact monitoring by calling the request invalid. | The lying log | b8815d0 |
| | A seal and a successor that were read in one batch were not compared with each other. | Reading, while chasing the next | b8815d0 |
| | A device that began to own a reserved label after its record was written never read the record. | The lying log | 67f5c83 |
| | We took a proof of `sealed` to fix the final head, but an entry can follow it unseen. | A test that we expected to fail | [Closing](closing.md#the-assumption) |
| Wrong proof | An update remembered omitted lookups by their place in the ladder, though the two ladders part. | Reading | [One walk](one-walk.md) |
| | An update sent lookups that the draft omits. Prover and verifier agreed, so our tests passed. | An outside vector | dbe0c58 |
| Authority | One replica's certificate could vote for every cell. | Reading, then a test | 5780c4e |
| | A mover, the registrar or another log's replica could erase or seal. | Reading, then a test | 5780c4e |
| | A witness's certificate could read or write any label. | Writing the table of who is trusted for what | 2b41959, [deployment](first-deployment.md) |
| | A caller with no token could hold the gateway's memory. | Not recorded | 75de084 |
| | On a pipeline such a caller could fill the places for searches, or that memory with refusals that it did not read. | Reading, then tests | 98a95d2, 5e467f1, [lookups](lookups-across-machines.md#what-a-later-reading-found) |
| Erasure | An erased value and its opening stayed in a busy connection's packing table. Nothing served them. | Reading, then a test | b8a9572 |
| Memory | A reply that waited for its pipeline's lock was counted nowhere, so a caller that did not read exceeded the gateway's budget. | Its test | e12cd00, [lookups](lookups-across-machines.md#what-the-tests-and-profiles-found) |
| | In shared pools every search came to hold a batch's buffer, 0.37 GB in all. | A heap profile at full size | f556370 |
| | A replica's budgets added up to its heap limit, so the collector ran every second and 30% of lookups were missed. | The first merges of a move at full size | 74533cd, [page cache](page-cache.md#other-steps) |
| Crash | A mover divided by zero if the layout came to list no movers. | Reading, then a test | 7365725 |
| | A node that was restarted at once found its own port still taken. | Restarting a sequencer with a large heap | 0cd6abe |
| Stall | After a power cut no node could start, since `cp` and `rsync` do not sync a bundle. | Cutting the power to ten machines. It has no test. | ad45578, [deployment](first-deployment.md) |
| | The log stopped for good when a follower cell was made to vote while it held a pending epoch. | A test on real processes that failed now and then | fab7455 |
| | A new layout of label records also changed their digest, so no replica of a 0.1.0 log could have agreed with its heads. Every test passed. | Reading, before writing the upgrade | 85a478e, [fronts](label-fronts.md) |
| | Once followers got epochs early, one could hold an epoch that no voting cell had, and reseeding would have waited for ever. | Reading the change against the manual | 3da1f87, [faster move](faster-move.md#heads-were-late-by-a-tier) |
| | Rules for a dead node fired for a slow log, so the VRF was evaluated again and a move fell from 55,000 labels a second to under 10,000. | A move at full size | d47efae, [faster move](faster-move.md#three-collapses-at-full-size) |
| | A backlog of movers' calls all ran out of time together, and 57,000 labels stayed frozen for two minutes. | A move at full size | 5a9cf48 |
| | Rehearsals gave way to searches that only waited for mates, and the fence forgot its pace after a slump. | A move at full size | 4614b17, 93430c5 |
| | One bad epoch from one source stopped a replica until it was restarted. | Reading, then a test | 556d66d |
| | A restarted sequencer that won the election waited for a dead witness, as if the start were cold. | Its scripted test | fb7e0e9 |
| | Our fix for the first fork stopped the heads if a replica restarted while its peer was copying. | Not recorded. It has a test. | 9db1efa |
| | Replicas could never agree on an epoch or a head that had reached only some partitions, so the log could not be reseeded. | The simulation, 5 of 300 seeds | 015d799 |
| | Tied elections, a deaf leader and its queued appends each made a failover take over 3 s. | The simulation, 15 of 1,200 seeds and then 1 of 1,000 | fb7e0e9, 1cec755, [signing](sign-after-commit.md) |
| Needless refusal or work | A lookup just after an erasure was refused for good. | Following the manual on ten machines | 9e85134 |
| | The reads inside an update had a lookup's 750 ms, so 37% of updates failed. | `drill move --aim` | 34de33d |
| | Hedges and retries had no limit, and tripled the load when every replica was slow. | A cold start on separate machines | 7d8b69b, [concurrency](client-concurrency.md) |
| | Each head set off work on every core at once, and 4% of lookups were refused. | A move under load | fe7bf7a |
| | Each unleased label in a batch took its own read index, so 8 of 36 syncs were refused. | A move on 333 nodes | c299233, [scaling out](scaling-out.md) |
| | Every follower turned to the sequencers and to one cell when a leader was lost. | Counting callers in a simulation of 256 cells | c95e464 |
| | Batches had no bound, so a flood of them was all done late and none answered. | The final check at full size | fcd2e31, [full size](full-size.md) |
| | After the seal, every phone's first request went to the one holder of `sealed` in its cell. | 200,000 lookups a second at full size | 7fddee1 |
| | A sleeper's batches were shed as if they were lookups, and nothing bounded their work on mates. A few took 30 to 70% of lookups with them. | Devices catching up at full size | 59d87ac, 874c0a3, [wave](wave.md#lookups-during-a-wave) |
| | Monitoring timed out on cold pages, was done again in another cell, and made lookups avoid a healthy mate. | Reading | 23eb848 |
| | Lookups waited 75 ms for a silent mate each time that its suspicion ran out. | The simulation | 73d1a15 |
| | If a lookup's detour to a cell that is cut otherwise fails in part, its next try is malformed. That mate's whole call is refused as `unavailable`. | Reading, then a test | 134e493 |
| | Linux took no note of reads from our mappings, so merges evicted the pages that lookups need. | Counting disk reads in a small machine | 4dbae5f, [page cache](page-cache.md) |
| | 13,000 of an edge server's calls queued on one mutex in the client. | `drill move --aim` | f0d4bdf |
| | The log tree's cache put the heads that proofs need most in one slot. | Work on a lookup's cost | bb78ed7 |
| Operator's input | `window = 604800` was read as nanoseconds, for a setting that cannot be changed. | Tests of the cluster file | eb6f4b9 |
| | A node accepted two changes of voting cells if they reached it as one. | Not recorded | 75de084 |
| | `init` silently kept the bundles of removed nodes, signing keys included. | Following the manual | fa285ec |
| In the tests | The fleet's ledger passed the lost update above. | The same replay | 8ce6342 |
| | The ledger raised a false alarm when two devices saved one value in turn. | A replay that the independent check passed | 883ab38 |
| | The fleet sent an update again whose outcome was unknown. | Reading 5287bc0 | 7334197 |
| | The independent check took minutes and 2.4 GB on a replay with a long past. | Running it | e83760c |
| | The simulation's oracle had seven gaps. One would have passed a log that refused every write. | Reading it against the promises | 176052f, [check](independent-check.md#was-the-simulation-strict-enough) |
| | The planted missing sync also hid records from followers, so seeds failed for the wrong reason. | Planting each sync alone | d58abb8 |
| | A sequencer test reported three lost writes, because it looked before the cells had the head. | 3,000 seeds | 1cec755 |
| | Tests passed without 3 of 9 checks in the verifier, 4 of 12 in the sequencer, 7 of 14 in the store and 2 of 6 in the registrar. Only the registrar's two are still missed. | Removing each in turn | 1a7d836, ed9e777, 1c79456, [registrar](registrar.md) |
| | The simulation's last update could read a replica that was still behind, and be told of a conflict. | 2 of 100,012 seeds | b5fe9c1 |
| | The generator signed tokens under one mutex, and sent a sixth of its updates. | A dump of its goroutines | 849fa0d |
| | Building a full-size past would have run out of memory in two ways. | A measurement, and working through a run on 600 cores | 9dc1967, 7558baa, [the past](building-the-past.md) |
| | A batch that skipped the lease, a promise with the wrong mark and a fence that waited half a lease all passed the tests. | Planting each | 3b57944, 79457c5, [check](independent-check.md) |
| | The busiest accounts' devices kept being displaced, and each successor checked every version of the run so far. | Profiles at full size | 106067f |
| | Linux gave a drill's generator a twentieth of the processors, since each node had a session of its own. | The aimed drill on a quiet machine | 485ca17, [faster move](faster-move.md#the-aimed-drill) |
