# Token keys behind a silent name server

**Found** by a tester, a model: outside/01. With one silent name server, a withdrawn token key still wrote.

**Cause.** The fetch used net/http's own dialler.

**Fix.** It uses package `dial`.

**Test:** `TestKeysAreFetchedWhileTheNameServerIsDown`, which fails with the fetch of 0.6.0.

**Cost,** not measured. None.
