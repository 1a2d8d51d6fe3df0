# An erasure was confirmed before its bytes had gone

**Found by** several testers, all models: pages/09, 10 and 12, load/05 and 06, admitted/03 (K49), admitted/11 (K16), leads/09, K2 and K3.

**How it showed.** `erase` exited with 0, and a running server kept the value in a staged copy, an open file, a journal or a folder that it no longer used.

**Cause.** A server confirmed only that it would not serve the value. A timer did the purging, and nothing checked that it had.

**Fix.** `erase` asks each server to purge (`store/purge`). A server says that it is done once a purge that began after the request has
succeeded, and each copy or loan that overlapped it has ended and been followed by another purge. A ticket lasts only while the store is
open. `erase` asks everyone twice, since a server that has purged can copy from one that has not. After the first round every donor is
clean, and the second waits for the copies that began before that. A sealed log's replica saves a gained partition before it lends it on.

- A node refuses while a former `overflow` or `mirror_data`, or an abandoned log's folder, has a store's files. `init` records former settings.
- A replica refuses an overflow that has been a data folder, and a reopened store purges early.
- A lookup server purges its partitions in order, apart from the sweep. Its scrub opens one shard at a time.
- At opening, it drops the journal's writes from before each partition was copied. No replay needs those, since the partition's files are at least that late.

**Wrong guesses.** Purging at once in every store failed `TestCloneFromARunningCellThatIsCutDifferently`: the copy lacked a value and its
erasure. By reading, it had ended at a head before an erasure that its donor had blanked, which the store's README allows. Only reopened
stores now purge early, but a requested purge makes that passing state more likely than before. A pause of 3 s between a lookup server's purges missed the tests' 12 s.

**Tests.** `simtest/purge_test.go` and `TestErasureSeeds` search the servers' disks at the instant of success. K2's test was replaced by
`TestAnUnattachedCopyHoldsBackTheErasureUntilItHasGone`: the files still wait for a hand-over, but nothing is confirmed meanwhile.
`node/leftovers_test.go` and `TestANodeIsToldEachSecondFolderThatItHasHad` cover the folders.

**The fix caused a bug,** which a reviewer, a model, showed. A former overflow that another replica had since taken held back every erasure, and `erase`
advised deleting that replica's files. A folder whose `owner` names another node is now passed over.

**Run.** The cases load/01, 04, 05 and 06 pass, and so do 16 fresh seeds and a roll from 0.6.0 under load. So the same change mends the stall after
a large `erase` (load/01), where sweeps always chose an erased shard, and the heap that a scrub kept (load/04).
leads/09 has no script, and its test is `TestAReplicaThatKeepsRestartingPurgesUnasked`.

**The four cases under `load` got their own tests only later.** On 0.6.0, `TestAStreamOfErasuresStallsNoEpochAndPassesOverNoPartition` has epochs wait 6.7 s, and finds a value in the last partition after a minute.
We chose its disk, of 100 ms a file, so that 0.6.0 fails: at 50 ms both pass. A disk can still be too slow. At 200 ms and with values of 2 kB, epochs waited 4.4 s in a minute, against 44 s before.
`TestASlowScrubKeepsNoShardThatHasBeenReplaced` finds 38 removed files still open on 0.6.0.

**Each part was then taken out in turn.** Tests failed without the request to purge, the early purge, a lookup server's unasked purge, its narrowing at opening, the check of folders,
the reading of erasures before an export, and the check of keepers' revisions. The resharding test passed without the holds, and without the second round.
`TestARequestWaitsForAHoldAndThenForAnotherPurge` and `TestEachServerPurgesAgainOnceAllHavePurged` now fail without those.

**K2 is only contained,** so its first test is back, as an expected failure. A restarted store cannot tell an unused copy from the last one of its partition, and so may not delete it until the new holder vouches.
Two tests of the tree call `Purge`, since the store now starts it. `TestAnErasedValueLeavesTheFiles` shows that the store does so unasked, after a power cut too.

**Cost.** `erase` waits for a rewriting on every holder, which was not measured. It exits with 3 until unused folders are deleted. There is
one new call, and an optional `former_folders` in the configuration. Servers of 0.6.0 still confirm early, and sequencers are not asked.
