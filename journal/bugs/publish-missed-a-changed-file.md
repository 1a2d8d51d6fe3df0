# Publish missed a changed file

**Found** by a tester, a model: publish/14. The command exited with 0 after its file had shrunk.

**Cause.** The second reading was not compared with the first.

**Fix.** `publish`, `diff` and `import` compare a sum of each block before they use it.

**Test:** TestAFileThatChangesAfterItsCheckIsRefused. It fails with the fix taken out.

**Cost,** not measured. One hash for each MiB.

**The rest of it.** The clients' tester, a model, appended a row while the command waited for its last head, and it exited with 0. The commands now read the file once more at the end.
`TestAFeedFailsIfItsFileGrowsWhileItWaits` shows it.
