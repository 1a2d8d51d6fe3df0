# One large account stalled every erasure

Found by the tester of large accounts, a model, as large/05.

**How it showed.** With 150 MiB in one account, `erase` exited with 3 for any account, and the values stayed on disk.

**Cause.** The scrub read all the versions of a page's labels, and then paid for them in one rest, with the shard open. A purge waits until the scrub has let go.

**Fix.** It counts each version as it reads it, so no rest is for much over 2 MiB. The case also suggested waking the scrub. That would be a second mechanism, to save at most a few seconds.

**Test.** `TestALargeAccountEarnsTheScrubNoLongRest`. Without the fix one rest is for 13 MB. The case and its control pass.

**Cost.** None: the scrub's rate is the same.
