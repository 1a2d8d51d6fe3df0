# A damaged pairing kept a replica down

**Found by** a tester, a model: pages/05. One flipped bit in `pairing` was blamed on a wrong volume, at every start.

**Cause.** A damaged pairing counted as a different one.

**Fix.** The replica checks its store as `fsck` does, which shows that the second folder has its files, and pairs the folders again. If that check fails,
it names the damaged file, as `fsck` and `recover` now do. Each start also flushes the second folder.

**Test.** `TestAReplicaMendsADamagedPairing` fails without the fix. The case passes.

**Cost.** That one start reads the whole store.
