# A first volume filled beside an empty second

**Found by** a tester, a model: pages/01. A replica with an `overflow` filled its first volume, and exited at every start.

**Cause.** Only new files chose a volume, and most growth is appended to a shard's old `.versions` and `.cold` files.

**Fix.** A sweep writes such a file anew if the other volume has much more room. It leaves the first once the second has twice the room, and
the second once the first has eight times the room, both after the move. The gap keeps files from going to and fro.

**What failed.** The first attempt panicked on a shard with fewer leaves than its depth was made for, since hashing it again chose a smaller depth. An existing test caught that.

**Test.** `TestAFirstVolumeStopsGrowingOnceThereIsASecond` fails without the fix. The case passes.

**Cost,** not measured. After a large second volume is added, each shard's next sweep copies its records or hashes its leaves again, once.
