# Reading a backup ran out of descriptors

Found by the tools' tester, a model, on 0.6.0.

**How it showed.** With 10 partition bits and 4,096 descriptors, `backup check` and `recover --backup` failed. With 12 bits, `backup unpack` did too, under a limit of 20,000.

**Cause.** Each unpacked file was a temporary one with no name, and so stayed open. The check of a new store opened every partition at once.

**Fix.** Finished files are packed into one temporary file, which has one descriptor and one mapping. A new store is checked 16 partitions at a time. The check's throwaway log has at most 8 partition bits.

**Test.** `TestABackupOfManyPartitionsIsReadWithFewDescriptors`.

**Cost.** Each partition is written twice under `TMPDIR`, which needs room for four more partitions.

**Rejected.** Named temporary files would leave values behind if the command were killed.

**What is left.** `recover --copy` still holds as many descriptors as the replicas did whose folders it reads.
