# An update with the closing header was saved, and got 503

**Found** by a tester, a model, who saw it once. Our clients never send that request.

**Cause.** Only the prover looked at `Keyferry-Closing`, after the save, and a live log has no final head to prove at.

**Fix.** Servers and edges refuse an update that has both values and that header as invalid, before any work. One with no values is a read, which closings do use.

**Test.** `TestAnUpdateCannotBePartOfAClosing` failed without the fix. We did not repeat the request on real processes.

**Cost.** None.
