# An instance on a hung disk could not be stopped

**Seen once by** a tester, a model. `lookup-servers stop` did not return within its 30 s while that log's disk hung. A recovery needs that step.

**Cause.** The server confirmed only once the instance had closed its files.

**Fix.** An instance that has not ended after 15 s gets no more requests, and counts as stopped. `status` says that its files are still open. The server neither opens nor deletes its folder until it has ended.

**Test.** `TestAnInstanceWhoseDiskHangsCanBeStopped` fails without that limit. On real processes, with the hung disk of serving/05, the command succeeded in 15 s, and the instance started again once the disk was back.

**Cost.** The command's success no longer proves that the files are closed. A request that already waits for the disk may still be answered.
