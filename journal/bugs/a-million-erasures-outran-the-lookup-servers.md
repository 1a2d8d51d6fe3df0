# A million erasures outran the lookup servers

**Found by** a model that reran load/01 with ten times its labels. That is now load/07.

**How it showed.** One run each, on four cores of a busy machine, with two lookup servers of 256 MiB. The last two runs overlapped on those cores.

| A million labels | Exit | Other accounts' updates refused | Their p99 |
| --- | --- | --- | --- |
| `erase`, before | 3, after 98 s | 58 of 378 | 16 s |
| `publish`, the control | 0, after 204 s | 40 of 315, in its first 75 s | 16 s |
| `erase`, after | 0, after 312 s | 0 of 9,027 | 1.0 s |

**Cause.** The command sent batches as fast as the log committed them, which was about four times what the lookup servers could sweep to disk. Those fell a minute behind.
They refused phones that had seen a later head, and could not confirm the erasure in time.

**Wrong guess.** We took it for a remnant of load/01, and so for a cost of erasing. But the control fails too.

**Fix.** After each round of 8,192 labels, the command waits until every replica and lookup server has that round's head. A server that takes over 30 s is no longer waited for, and must still confirm.
So nothing changes in what is erased, recorded or confirmed. Another model reviewed that, by reading.

**Tests.** Without the fix, `TestALargeErasureLeavesNoSlowServerBehind` has a lag of 20 s and an unfinished erasure. `TestAStoppedServerDelaysALargeErasureOnlyOnce` bounds the cost.

**Cost.** None up to 8,192 labels. A larger erasure goes at its slowest server's pace, and a stopped server delays it by 30 s in each log.
So there is longer for a key to be saved after the command has begun, and then be erased by its batch. A failed erasure likewise covers a longer span in a recovery.

**Not checked.** The records of a sealed log's erasures are not paced in this way. They go at 2,048 labels an epoch, and we did not run a million.

## Still open: `publish` and `import`

The control also lost 24 of 3,750 lookups, and imports of 250,000 labels left the servers up to 11 s behind. We found this in the round's last minutes, and tried no fix.
A wait in the publisher would also hold back revocations, which share its path, so it needs more care than one in `erase`.
`TestALargePublicationLeavesNoSlowServerBehind` is the expected failure.
