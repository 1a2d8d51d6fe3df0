# A lost database passed for a new device

**Found** by a tester, a model: apps/01. After one flipped bit, a page opened with no state, and `monitor` missed a forged key.

**Cause.** Chromium deletes a damaged database, and the storage then made a new one.

**Fix.** The storage notes each state in an empty cache, outside IndexedDB. If the note is there and the database is not, opening fails until the app calls `deleteIndexedDBStorage`.

**Test:** "a database that the browser has dropped is no new device until the app says so", in `make test-sdk`. It fails with the fix taken out.

**Cost.** A page that deletes the database itself must use the new call.
