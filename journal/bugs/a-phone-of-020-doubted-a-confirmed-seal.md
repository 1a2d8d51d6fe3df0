# A phone that had closed a log under 0.2.0 doubted its seal for good

Case handsets/07, class 3. Found by the tester of handsets, a model.

**How it showed.** Upgraded servers moved and sealed in the ordinary way. A phone of 0.2.0 closed the old log, and was then upgraded. Every answer had `Unconfirmed` set, with no caveat, and the Kotlin example refuses such a key.

**Cause.** The first format does not say whether a distinguished entry named the successor. A device looked again only while the log was open, since a closed one may be gone and a lookup must not wait for it.

**Fix.** `Monitor` gives each unconfirmed seal one examination, from the log or, if that has retired, from its archive. That it has had one is now stored, so a seal that is truly unconfirmed costs no further request. This also mends
a state that a later release has already migrated.

**Argument.** The examination is the search that a lookup makes in an open log, and the archive's is the check made at a retirement. Both are at the final head, which cannot change, so once is enough. A failure leaves the seal unconfirmed.

**A wrong turn.** We first examined open logs too, just after their pass. The search gave the device a record to follow, so the log could not be closed in that call. The simulation's test of `seal --now` showed it.

**Test.** `TestASealIsExaminedIfItsLogWasClosedInTheFirstFormat`.

**Cost.** One request, once. If the log is gone and the app can read no archive, each `Monitor` waits about a second for it, until a pin confirms the seal.
