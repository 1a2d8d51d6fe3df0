# A queued update took a later base than the app had

Case apps/04, class 1. Found by the apps tester, a model.

**How it showed.** An app called `Update` twice at once, with a list that another device had since revoked. The first conflicted, and the
second wrote over the revocation.

**Cause.** Updates to a label take turns, and a call read its base only when its turn came. By then the first call's conflict had moved it.

**Fix.** A call takes its base as it is made, before it waits for anything, and also whether it repeats a call that has been overtaken.

**Test.** `TestOverlappingUpdatesBothConflict`. The walk runs one call of a device at a time, so it could not find this.

**Cost.** None.
