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
| | A witness with an empty disk counted as ruling out a restore, and `up` made no witness. | Looking for the rest of a kind | d55b6a8, 2b6f777, [cold start](cold-start.md) |
| Lost or repeated update | The client reported an update as saved because another device had written the same bytes months before. | Replaying a random trace | f1685e0, [fleet](fleet.md) |
| | An update that the network delivered twice was saved, and reported as a conflict. | The simulation, seed 179 | 5287bc0 |
| | That fix left one case in doubt, and a retry then applied the value twice. Updates now carry a nonce. | The simulation, 1 of 100,012 seeds | b5fe9c1 |
| | Two of 203,000 updates were applied twice. By reading, it is the bug above. | The independent check, in an overloaded move | 5287bc0, [baseline](baseline.md) |
| | After a lost reply, a later update with the same value, such as a revocation, was reported saved and never sent. | Not recorded | 5da0299, [lost writes](repeated-update.md) |
| | A truncated state file was read as a torn save, and the device forgot labels. | Not recorded | d2695a3 |
| Lost record | A registrar on an old disk forgot a cohort, and the log retired without it. | Restoring its folder | c6a19ee, [registrar](registrar-in-the-log.md) |
| | A registrar on an empty disk told enrolled phones that they were in no cohort. | Reading | c6a19ee |
| | When an app began to ship a later log, values that were not yet reported kept the old logs' numbers. | Reading. It has no test. | 11252f1 |
| Stale answer | An absence at a sealed log's final head was returned as current, if the search for the seal met a lagging replica. | The simulation, 4 of 2,400 seeds | f1685e0, [catching up](catching-up.md) |
| | A leader paused between reading its clock and its state would date a move before a lease that it had granted. | Reading. It has no test. | [Review](review-of-safety.md) |
| | Restored sequencers granted leases without hearing from the cells, so one restored cell served a moved label's old value as current. | Restoring them and one cell | d55b6a8, [cold start](cold-start.md) |
| | Without the unsigned `Keyferry-Sealed` header, a label made after the seal read as absent. | Not recorded | 23435fb |
| Lie not caught | A log could escape contact monitoring by calling the request invalid. | The lying log | b8815d0 |
| | A seal and a successor that were read in one batch were not compared with each other. | Reading, while chasing the next | b8815d0 |
| | A device that began to own a reserved label after its record was written never read the record. | The lying log | 67f5c83 |
| | We took a proof of `sealed` to fix the final head, but an entry can follow it unseen. | A test that we expected to fail | [Closing](closing.md#the-assumption) |
| | A log could exile a phone with a seal that it took back, keep a contact on an outdated tombstone, escape monitoring by an early archive, or introduce a successor that waived freshness. | Not recorded. The search for dishonest logs finds each again. | 23435fb, [watching](when-a-phone-stops-watching.md) |
| | Our first fixes for those had five faults of their own. | The search for dishonest logs | [The search](dishonest-search.md#what-it-finds) |
| | If a log retired before an owner who had saved first caught up, the copy was compared with a stale value, so a copy of a revoked key went unreported. | Review | c7cfc6d, [saving first](review-of-leaps.md) |
| | A receipt verified after the frozen list was swapped for a shorter one. | Not recorded | fad1071 |
| | An empty testimony passed `Compare`. | Not recorded | 23435fb |
| | A fork looked temporary through `api.Is` and `api.AsError`. | Not recorded | 7b9d3fe |
| False alarm | A sign-in page with status 200 accused the log, and a gateway's 504 made a device report its own value as foreign. | A proxy in front of one replica | 7b9d3fe, [whose answer](whose-answer.md) |
| | A re-encoded ECDSA signature in an archive made a true receipt look false. | Not recorded | b6184e1 |
| Wrong proof | An update remembered omitted lookups by their place in the ladder, though the two ladders part. | Reading | [One walk](one-walk.md) |
| | An update sent lookups that the draft omits. Prover and verifier agreed, so our tests passed. | An outside vector | dbe0c58 |
| | The prover refused a monitoring map whose versions fall, which the draft allows. | Review | dfe9124 |
| Authority | One replica's certificate could vote for every cell. | Reading, then a test | 5780c4e |
| | A mover, the registrar or another log's replica could erase or seal. | Reading, then a test | 5780c4e |
| | A witness's certificate could read or write any label. | Writing the table of who is trusted for what | 2b41959, [deployment](first-deployment.md) |
| | A caller with no token could hold the gateway's memory. | Not recorded | 75de084 |
| | On a pipeline such a caller could fill the places for searches, or that memory with refusals that it did not read. | Reading, then tests | 98a95d2, 5e467f1, [lookups](lookups-across-machines.md#what-a-later-reading-found) |
| | Another log's replica could write labels, and sequencers, movers and the registrar could read them. | Not recorded | f803dd5 |
| | A newline in a token, or the twin of its ECDSA signature, got a rate of its own. | A probe; reading | 905aa1e, [one rate](one-token-one-rate.md) |
| | Encryption keys and `crit` headers were accepted. | A probe | 905aa1e |
| | A slow fetch of an identity provider's keys could replace a later one, and bring a withdrawn key back for five minutes. | Reading, then a test | 69921a0 |
| | An app that was newer than the published list of addresses sent tokens to withdrawn URLs in the successor record. | Reading, then a test | ab6a530, [URLs](changing-urls.md) |
| Privacy | The length of a packed reply showed whether others had looked the label up. | Review | bbf0aad, [reply lengths](reply-lengths.md) |
| Erasure | An erased value and its opening stayed in a busy connection's packing table. Nothing served them. | Reading, then a test | b8a9572 |
| | A sealed log served erased values for ever. | Erasing after a move | 70dfde9, [erasure](erasure-after-the-seal.md) |
| | `erase` reported success while a lagging or cut-off replica still served the value. | Reading | 70dfde9 |
| | A sealed log's sequencers kept the values of its last epochs on disk. | Reading | 0d57566 |
| | A repeated erasure of a moved label was reported saved before its epoch had a head. | Not recorded | 7707804 |
| Memory | A reply that waited for its pipeline's lock was counted nowhere, so a caller that did not read exceeded the gateway's budget. | Its test | e12cd00, [lookups](lookups-across-machines.md#what-the-tests-and-profiles-found) |
| | In shared pools every search came to hold a batch's buffer, 0.37 GB in all. | A heap profile at full size | f556370 |
| | A replica's budgets added up to its heap limit, so the collector ran every second and 30% of lookups were missed. | The first merges of a move at full size | 74533cd, [page cache](page-cache.md#other-steps) |
| | The largest updates took a replica past its `memory`. | Not recorded. It has a drill. | aa7f16b, [admission](admission.md) |
| Crash | A mover divided by zero if the layout came to list no movers. | Reading, then a test | 7365725 |
| | A node that was restarted at once found its own port still taken. | Restarting a sequencer with a large heap | 0cd6abe |
| | Raft's log could be trimmed inside a batch of applied entries, and the node panicked. | Not recorded | c4410d2 |
| | A restored sequencer panicked at a heartbeat from before the restore. | Not recorded | 738025a |
| | A witness panicked once its log's replicas had left the cluster file. | A test of retirement | Not recorded |
| Repeat | An update that was refused after it had seen its own version and a later one was saved again by its repeat, over that later one. | 11 of 50,000 seeds | [Repeated update](repeated-update.md#what-the-first-rule-missed) |
| Stall | Some 20 s after the faults had ended, a lookup server was still 20 heads behind. The limit on a pull had doubled up to 32 s. | `TestLookupSeeds`, seed 7230626 | f33d081, [the feed](spreading-the-feed.md) |
| | A lookup server that restarted late in a full-size move ran out of memory. | That move | [The present](present-in-memory.md#wrong-guesses) |
| | Owners' catching up, retried in every cell, kept the voters from applying epochs. | A full-size move | 3d6c774, [voters](voters-at-full-size.md) |
| | Lookups of absent labels failed for a second or two at every seal. | A benchmark | bc981da |
| | After a power cut no node could start, since `cp` and `rsync` do not sync a bundle. | Cutting the power to ten machines. It has no test. | ad45578, [deployment](first-deployment.md) |
| | The log stopped for good when a follower cell was made to vote while it held a pending epoch. | A test on real processes that failed now and then | fab7455 |
| | A new layout of label records also changed their digest, so no replica of a 0.1.0 log could have agreed with its heads. Every test passed. | Reading, before writing the upgrade | 85a478e, [fronts](label-fronts.md) |
| | Once followers got epochs early, one could hold an epoch that no voting cell had, and reseeding would have waited for ever. | Reading the change against the manual | 3da1f87, [faster move](faster-move.md#heads-were-late-by-a-tier) |
| | Rules for a dead node fired for a slow log, so the VRF was evaluated again and a move fell from 55,000 labels a second to under 10,000. | A move at full size | d47efae, [faster move](faster-move.md#three-collapses-at-full-size) |
| | A backlog of movers' calls all ran out of time together, and 57,000 labels stayed frozen for two minutes. | A move at full size | 5a9cf48 |
| | Precomputation gave way to searches that only waited for peers, and the fence forgot its pace after a slump. | A move at full size | 4614b17, 93430c5 |
| | One bad epoch from one source stopped a replica until it was restarted. | Reading, then a test | 556d66d |
| | A restarted sequencer that won the election waited for a dead witness, as if the start were cold. | Its scripted test | fb7e0e9 |
| | Our fix for the first fork stopped the heads if a replica restarted while its peer was copying. | Not recorded. It has a test. | 9db1efa |
| | Replicas could never agree on an epoch or a head that had reached only some partitions, so the log could not be reseeded. | The simulation, 5 of 300 seeds | 015d799 |
| | Tied elections, a deaf leader and its queued appends each made a failover take over 3 s. | The simulation, 15 of 1,200 seeds and then 1 of 1,000 | fb7e0e9, 1cec755, [signing](sign-after-commit.md) |
| | After a mover was replaced, two movers could share one lane and leave another unattended. | Not recorded | 6c07c36 |
| | Owners' catching up was retried in all three cells, and kept the voting replicas from applying epochs for 20 s. | A run at full size | 3d6c774 |
| Needless refusal or work | A lookup just after an erasure was refused for good. | Following the manual on ten machines | 9e85134 |
| | The reads inside an update had a lookup's 750 ms, so 37% of updates failed. | `drill move --aim` | 34de33d |
| | Hedges and retries had no limit, and tripled the load when every replica was slow. | A cold start on separate machines | 7d8b69b, [concurrency](client-concurrency.md) |
| | Each head set off work on every core at once, and 4% of lookups were refused. | A move under load | fe7bf7a |
| | Each unleased label in a batch took its own read index, so 8 of 36 syncs were refused. | A move on 333 nodes | c299233, [scaling out](scaling-out.md) |
| | Every follower turned to the sequencers and to one cell when a leader was lost. | Counting callers in a simulation of 256 cells | c95e464 |
| | Batches had no bound, so a flood of them was all done late and none answered. | The final check at full size | fcd2e31, [full size](full-size.md) |
| | After the seal, every phone's first request went to the one holder of `sealed` in its cell. | 200,000 lookups a second at full size | 7fddee1 |
| | A sleeper's batches were shed as if they were lookups, and nothing bounded their work on peers. A few took 30 to 70% of lookups with them. | Devices catching up at full size | 59d87ac, 874c0a3, [wave](wave.md#lookups-during-a-wave) |
| | Monitoring timed out on cold pages, was done again in another cell, and made lookups avoid a healthy peer. | Reading | 23eb848 |
| | Lookups waited 75 ms for a silent peer each time that its suspicion ran out. | The simulation | 73d1a15 |
| | If a lookup's detour to a cell that is cut otherwise fails in part, its next try is malformed. That peer's whole call is refused as `unavailable`. | Reading, then a test | 134e493 |
| | Linux took no note of reads from our mappings, so merges evicted the pages that lookups need. | Counting disk reads in a small machine | 4dbae5f, [page cache](page-cache.md) |
| | 13,000 of an edge server's calls queued on one mutex in the client. | `drill move --aim` | f0d4bdf |
| | The log tree's cache put the heads that proofs need most in one slot. | Work on a lookup's cost | bb78ed7 |
| | A flood of connections or requests cut answers to a sixth or a third of capacity. One token's stalled uploads, idle connections or waiting searches shut out everyone else. | Not recorded. Each has a drill. | 478f92f, [admission](admission.md) |
| | The client forgave a slow replica at each answer, so it kept its share. | One slow replica across machines | a980620, [peers](choosing-a-peer.md) |
| | A sync was hedged while its reply was arriving, and given up after 5 s. | A 5 Mbit/s link | 478c502, [slow links](slow-links.md) |
| | An owner could not write until it had read every version that it had missed. | A device 20,000 versions behind | b96927b, [saving first](saving-first.md) |
| | One replica's 401 failed a lookup. | A proxy in front of one replica | 7b9d3fe |
| | Restarting the leader during a move could fail a lookup near the fence, since draining and the election outlasted a phone's patience. | The test of rolling upgrades | 21ad955, [upgrades](rolling-upgrades.md) |
| | `Monitor` was refused between a seal and its record in the successor. | Replaying monitoring through a seal | 386b653, [wave](wave-on-lookup-servers.md) |
| Operator's input | `window = 604800` was read as nanoseconds, for a setting that cannot be changed. | Tests of the cluster file | eb6f4b9 |
| | A node accepted two changes of voting cells if they reached it as one. | Not recorded | 75de084 |
| | `init` silently kept the bundles of removed nodes, signing keys included. | Following the manual | fa285ec |
| | A replica that was started on its peer's folder wiped it. | Not recorded | 1f61017, [folders](whose-folder.md) |
| | An interrupted `init` could leave keys with no log. From an old backup it gave a running log new keys. `up` rewrote `local.toml` on every run. | Not recorded | c528ee7 |
| | `migrate start --rate` ended a trial, and `migrate start` ended a pause. | Not recorded | 3142fc4 |
| | `import` saved hex as if it were base64, and of a setting given twice the last won. | Not recorded | 03502e8 |
| | With CR line ends, a comment in a roster hid every later key. A hex key cut to 43 digits could be read as base64. | A probe; reading | 4078a62 |
| | `status` exited with 0 with every node down, and `KeyferryNodeDown` began its wait again when a node went from down to not ready. | Not recorded | 0672903, be28f12 |
| In the tests | The fleet's ledger passed the lost update above. | The same replay | 8ce6342 |
| | The ledger raised a false alarm when two devices saved one value in turn. | A replay that the independent check passed | 883ab38 |
| | The fleet sent an update again whose outcome was unknown. | Reading 5287bc0 | 7334197 |
| | The independent check took minutes and 2.4 GB on a replay with a long past. | Running it | e83760c |
| | The simulation's oracle had seven gaps. One would have passed a log that refused every write. | Reading it against the promises | 176052f, [check](independent-check.md#was-the-simulation-strict-enough) |
| | The planted missing sync also hid records from followers, so seeds failed for the wrong reason. | Planting each sync alone | d58abb8 |
| | A sequencer test reported three lost writes, because it looked before the cells had the head. | 3,000 seeds | 1cec755 |
| | Tests passed without 3 of 9 checks in the verifier, 4 of 12 in the sequencer, 7 of 14 in the store and 2 of 6 in the registrar. All are now caught. | Removing each in turn | 1a7d836, ed9e777, 1c79456, [registrar](registrar.md) |
| | The simulation's last update could read a replica that was still behind, and be told of a conflict. | 2 of 100,012 seeds | b5fe9c1 |
| | The generator signed tokens under one mutex, and sent a sixth of its updates. | A dump of its goroutines | 849fa0d |
| | Building a full-size past would have run out of memory in two ways. | A measurement, and working through a run on 600 cores | 9dc1967, 7558baa, [the past](building-the-past.md) |
| | A batch that skipped the lease, a promise with the wrong mark and a fence that waited half a lease all passed the tests. | Planting each | 3b57944, 79457c5, [check](independent-check.md) |
| | The busiest accounts' devices kept being displaced, and each successor checked every version of the run so far. | Profiles at full size | 106067f |
| | Linux gave a drill's generator a twentieth of the processors, since each node had a session of its own. | The aimed drill on a quiet machine | 485ca17, [faster move](faster-move.md#the-aimed-drill) |
| | A generator that lagged queued many updates on one label, and reported their waits as the servers'. | Not recorded | ddf5078 |
| | Two outside vectors failed through our harness, which gave an owner only its last position and dropped an update's advertised size. | Those vectors | 59e0053 |
| | The search for dishonest logs passed with either half of an owner's closing taken out. | Planting those two bugs | 13346c6 |
| | The vector tests skipped themselves under `-trimpath`, because they found their folder from a source file's path. | Not recorded | 476cdca |
| | The planted bug `healed-fork` stopped compiling when a receipt's final head became private. | Building every planted bug | 5cf4cfb |
