# After a reboot, lookup servers filled their cache a page at a time

**Found** by the load tester, a model: load/02, which is part of K9. Ready servers still refused half of all lookups after 45 seconds.

**Cause.** Lookup servers read ahead only if their hot files fitted a quarter of `memory`. Otherwise each search waited for several small reads.

**Fix.** After it opens, a running log's store reads its hot files in long stretches, up to three quarters of the machine's memory. The instance is not ready meanwhile, for at most 20 seconds.

**Test.** `TestAStoreReadsItsHotFilesInAfterAReboot` failed without the fix. The case passed once, with no miss in its 40 seconds. It missed 362 lookups in the two seconds of warming before those. This has not run on separate machines.

**Cost.** A cold server is ready up to 20 seconds later.

**What failed.** With reads of 128 KiB, warming took about eight seconds beside the lookups, and the case still missed 610 of 16,000. Reads now take up to 1 MiB.
