# A sealed log that was down stopped every backup

**Found** by the operator's tester, a model.

**How it showed.** While no replica of a sealed log answered, `backup` saved nothing of the live log. Nor did it after a recovery from two logs, until step 9.

**Cause.** A run passed over a silent log only by the test that lets it delete that log's copy. That test rightly refuses a log that is merely sealed, and rightly needs every later log to answer.

**Fix.** Passing over a log deletes nothing, so it now has its own test: the backup has the final head, or any later log records the end. The run keeps the copy that it has, saves the rest, and exits with 3. The test for deleting is unchanged.

**Test:** `TestTheRunningLogIsSavedWhileASealedOneIsDown` and `TestTheLogThatTookOverIsSavedBesideTwoThatDied`.

**Cost.** Such a run still waits 20 s for each silent log. If the place lacks the sealed log's end, a recovery from it needs that log's replicas or `--lost`, and the message says that the end is lacking.
