# A repair waited for bytes that it had

**Found by** the store's tester, a model, by reading. Another model showed it in a test of the store.

**How it showed.** A disk ran out of inodes during a repair. Once it had some again, the replica still said that it had 1,024 MiB free and needed 1,025.

**Cause.** After `ENOSPC` a repair waited for more free bytes than it then saw. Freeing inodes need not give any.

**Fix.** That wait now ends after five minutes, whatever the cause was.

**Test.** `TestARepairThatRanOutOfInodesTriesAgain` fails without the fix.

**Cost.** A repair on a disk that really is too small makes an attempt every five minutes.
