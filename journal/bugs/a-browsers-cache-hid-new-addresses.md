# A browser's cache hid new addresses

**Found** by the apps' tester, a model: apps/12. A page could not follow a change of URL.

**Cause.** A browser keeps a file that has no `Cache-Control` for a tenth of its age.

**Fix.** The wrapper has each of the archive's files revalidated.

**Test:** the chapter "archives". It was not run without the fix, but the case was.

**Cost.** One conditional request for a file that was cached.
