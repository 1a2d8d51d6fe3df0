# A queued update took a later base than the app had

Case apps/04, class 1. Found by the apps tester, a model.

**How it showed.** An app called `Update` twice at once, with a list that another device had since revoked. The first conflicted, and the
second wrote over the revocation.

**Cause.** Updates to a label take turns, and a call read its base only when its turn came. By then the first call's conflict had moved it.

**Fix.** A call takes its base as it is made, before it waits for anything, and also whether it repeats a call that has been overtaken.

**The same mistake elsewhere.** Testers' leads showed four more, all from calls of one device that overlap or are run again.

- `Replace` passed over the device's own later version, so of two tasks that each added a key to one answer, one lost its key. Any version but a
  copy is now a conflict.
- Two calls whose saves failed each put back the base that they had found, and the second had found the first's. The base now only goes back.
- A call that began during another's last save took the base that was being stored. Until that save ends, new calls get the one before.
- The Kotlin and Swift examples added a key again if they were rerun. They now look first. The Swift one has not been compiled.

**Tests.** `TestOverlappingUpdatesBothConflict`, `TestReplaceConflictsWithTheDevicesOwnLaterVersion`, `TestTwoCallsThatFailToSaveLeaveTheBase` and
`TestAnUpdateThatBeginsDuringAnySaveOfAConflictConflictsToo`. The walk runs one call of a device at a time, so it could not find the first. It and the search now hold `Replace` to its answer whoever wrote last.

**Cost.** An app that passes `Replace` an answer from before its own last update gets a conflict.
