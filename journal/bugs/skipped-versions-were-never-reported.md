# Versions that an update had skipped were never reported

Case argued/11 (N14), class 1. We had argued it, and the tester of argued bugs, a model, showed it.

**How it showed.** A thief wrote a key and put the true one back. The owner then updated, which reads no missed version, and the log retired
before the next `Monitor`. That reported an unverified history, and nothing about the label.

**Cause.** The duty to read those versions was kept for a log that might return, and the app was told nothing meanwhile.

**Fix.** When a log retires or a recovery ends it, a label whose updates went past other devices' versions there gets `CaveatUnread`, with the
first of them. The last value needs none, since its copy is reported. We thought of reporting each as erased, which old apps would show,
but they would tell the user that the account was erased.

**Tests.** `TestVersionsThatAnUpdateSkippedAreReportedOnceTheirLogIsGone`. The search allows this caveat under an honest operator only if the
version that it names is another writer's, and it excuses no deception. That rule at once caught two slips of ours: a version counted in
the wrong log, and a copy counted as a write.

**Cost.** None in requests.
