# A browser's cache hid new addresses

**Found** by the apps' tester, a model: apps/12. A page could not follow a change of URL.

**Cause.** A browser keeps a file that has no `Cache-Control` for a tenth of its age.

**Fix.** The wrapper has each of the archive's files revalidated.

**Test:** the chapter "archives". It fails with the fix taken out, as does the case on 0.6.0.

**Cost.** One conditional request for a file that was cached.
