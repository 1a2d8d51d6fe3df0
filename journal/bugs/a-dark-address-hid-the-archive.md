# A dark address hid the archive

**Found** by a tester, a model: outside/06. A phone followed a recovery only after 137 s, because the first of the archive's addresses dropped packets.

**Cause.** The archive's client did not use package `dial`.

**Fix.** It does. The only other clients that do not are in the drills.

**Test:** `TestTheArchiveIsReachedWhileItsNameServerFails`, which fails on 0.6.0. It shows the wiring, and package `dial` tests the dark address.

**Cost.** None.
