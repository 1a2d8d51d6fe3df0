# One log's hung disk froze a shared lookup server

**Found** by the lookup servers' tester, a model: serving/05, which is half of K67. Every lookup in the sound log failed, and so did `/healthz`.

**Cause.** The store reads through mappings. A thread that waits in a page fault keeps its processor, and the next garbage collection waits for it.

**Fix.** Once any log's folder is a disk of its own, the process brings each piece in by a system call before it reads it. That needs Linux 5.14. It also makes four small reads of that disk a second, and refuses phones' requests for that log while one has taken two seconds.

**Test.** `TestSearchesAndScrubsFetchEveryPageThatTheyRead` was an expected failure, and passes. `TestADiskCountsAsHungOnlyWhileItHangs` covers the probe. The case passed once, with no failure in 170 lookups.

**Cost.** Three system calls for each piece, in every log of such a server. Other servers pay one atomic load, which was not timed.
In `BenchmarkFullSize/old/phone` with 32 shards, run alternately on a busy machine, a search took 91, 93 and 71 µs of processor time with this off, and **522, 528 and 507 µs with it on**. The small store of `-short` gave 138, 105 and 126 against 312, 361 and 346.

**What is left.** A page may be evicted between the call and the read. `TestAPageThatIsEvictedAfterItsFetchCausesNoFault` is expected to fail: it takes each page away after its fetch, and the scrub then faults.
That has not been seen on a real kernel, and no fix was tried. Locking pages needs a privilege and a release at the end of every read, and copying them means giving up the store's mappings.
The first test does not cover monitoring or sweeps.

## Three gaps that a later tester, a model, found

| Gap | Fix | Test |
| --- | --- | --- |
| The file of tops was read with no system call first, so owners' monitoring still froze the server. | It is fetched too. No other mapping is read while a lookup server serves. | `TestARecordOfTheFileOfTopsIsFetchedBeforeItIsRead`, which fails without the fix |
| Each request that waits holds a thread. At 9,000 lookups a second there were 10,000 before the probe's 2 s were up, and Go ended the process. | A log's requests are refused once 1,000 more tasks wait than when its disk last worked, if it has 500 in progress. Peers' calls are refused once the disk counts as hung. | `TestAHungDiskTakesBoundedThreadsAndGetsNoOtherLogRefused` |
| A disk that was mounted at one log's folder in `mirror_data` went unnoticed. | It is watched like the other. | `TestADiskAtALogsFolderInMirrorDataIsWatched`, which fails without the fix. A link stands in for the mount. |

## Since then

The system calls and their cost are gone: see [a disk's wait holds no processor](../a-disks-wait-holds-no-processor.md). The page that is evicted after its fetch remains.
