# An unsaved row left a conflict

Found by a tester of 0.6.0, a model, as publish/06.

**How it showed.** After a recovery that lost nothing, the rows that had been in flight were in conflict as `written`.

**Cause.** The copy had applied an epoch that got no head. Versions can be read as of an earlier head, but a publication cannot.

**Fix.** A survivor keeps the publications that such an epoch replaces, and a lossless fill copies those. Any other fill keeps the later revision, since that row may have been confirmed.

**Test.** `TestARowThatNoHeadShowsLeavesNoTraceInALosslessRecovery`. The outside script fails on 0.6.0, and passed unchanged.

**Cost.** Memory for one epoch's labels.
