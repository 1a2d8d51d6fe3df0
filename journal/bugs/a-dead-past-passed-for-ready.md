# A dead past passed for ready, and a sound one for failed

Two leads from reading the code, by a model. Both showed in tests. They are class 3: monitoring went to the replicas, and a seal did not wait when it should have, or was refused when it should have waited.

A lookup server builds its past again every three days, beside the old one. With disk for only one it dropped the old one first, but with memory for only one it failed for ever. Some days later the end of the log that it keeps in memory
no longer joined the old past. Every read was then passed on, while the server said that it was ready for monitoring. Lack of memory is now treated as lack of disk is, and a past that no longer joins the log ends itself.
`TestALookupServerWithMemoryForOnePastRenewsIt` and `TestAPastThatTheLogsTailHasLeftBehindEnds` show these.

A past also ends whenever its store is loaded again. That was recorded as a failure, and refused a seal until the next was built. Only a build that fails on a sound store now counts, and loading clears it.
`TestALookupServerThatLoadsAgainReportsNoFailureOfItsPast` shows it.

A server with memory for one past passes monitoring on while it builds the next, which takes about two minutes at full size.
