# A replaced replica ran on unseen

The manual admitted it, and the tester of the suspects, a model, showed it as suspects/04. Class 1.

**How it showed.** A sealed log's replica was replaced while its earlier process ran. Nothing stopped or named that process. Once it was cut off, `erase` exited with 0 and the value stayed on its disk.

**Cause.** Only sequencers told two processes apart, and only for voters. A running log's followers had the same gap.

**Fix.** A replica that has no vote asks a few replicas of its log, and of the last log if its own is sealed, which process they find at its listed address. It exits and marks its folder if a peer finds another, and that peer has later files with
another address, or this process or its disk was once found there. A peer with old files or an old name server therefore stops no replacement that starts empty. The peer dials only when the address or the asking process has changed.

**What is left.** A process that is cut off hears nothing. A follower whose disk has never run this release has no record of
being found, so it exits only if its address changed. A copy of a disk exits if every peer still finds the running original. A process that has exited still has its values on disk, so the operator must wipe it as before.

**What failed.** Voters asked too at first, so that their peers would know them by the seal. `TestFeedsCopiesAndPhonesRequestsStayInTheirRegion` caught those calls crossing regions. A voter's having joined now stands for that.
The first fix also kept in memory alone that a peer had found the process. A tester of the fixes, a model, showed that a machine which was dead when its host name moved then ran on once it booted. The file `incarnation` now records it, in its present format.

**Cost.** Up to eight small calls every 5 s from each such replica.

**Tests.** `TestAReplicaWithNoVoteStopsOnceItIsReplacedElsewhere`, `TestPeersWithOldFilesStopNoReplacement`, `TestAReplicaThatWasDeadWhenItsNameMovedStopsOnceItBoots` and `TestASealedLogsReplicaStopsOnceItsCloneHasItsAddress` fail without the fix.
The last had been replaced by a weaker test, and is back as it was. [The seeds and cases](../leases-after-the-fixes.md) are listed together.

**What the record on disk broke.** It does not say which peers found the disk. So a second tester, a model, had a healthy replacement stop itself at a restart, on the word of one peer with an old name server while the other was down.
Most of the peers must now answer, as `TestOnePeerAloneStopsNoReplacementThatRestarts` shows. A replaced machine that boots while most of its peers are silent runs on until they answer. Recording the finders would end that.

**Lookup servers** did not ask at first. They now do, and a shared one exits once any of its instances finds that it has been replaced. They ask only their own region's replicas, if it has any,
since `TestFeedsCopiesAndPhonesRequestsStayInTheirRegion` caught the calls crossing. Two new cases of `TestAReplicaWithNoVoteStopsOnceItIsReplacedElsewhere` failed before, and
`TestAServerEndsOnceAnInstanceFindsThatItHasBeenReplaced` covers the shared server. `TestAProcessDoesNotResignForItsSuccessor` now drops that question, or its original would exit before it could resign.
