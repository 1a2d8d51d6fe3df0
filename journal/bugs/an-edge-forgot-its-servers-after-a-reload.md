# An edge forgot its servers at the restart after a reload

Class 3. The edges' tester, a model, found it.

**How it showed.** An edge took up an `edge.json` with another list of servers. Those were later replaced, and it followed. After a restart it dialled only the removed ones.

**Cause.** `servers.json` has a digest of what the edge was given, and is dropped once that changes. The edge went on writing the digest of the file that it had started with.

**Fix.** It writes that of the latest file. **Test.** `TestWhatAnEdgeLearnsAfterAReloadOutlastsARestart` fails without the fix, which costs nothing.
