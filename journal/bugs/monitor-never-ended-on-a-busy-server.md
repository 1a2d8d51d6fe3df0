# `Monitor` never ended on a busy server, and held up its lookups

Cases client/03, connectors/03 and connectors/04, class 2. Found by the client tester and the connectors tester, both models.

**How it showed.** Beside lookups of recent labels, `Monitor` asked for ever. With 120,000 contacts it slowed each lookup to over 100 ms.

**Cause.** Each round sorted all the contacts under the device's lock to find the next hundred that were due, so lookups could always add
one more. And a verified page was thrown away if any lookup had touched the contact meanwhile.

**Fix.** A pass lists the contacts that are due once, sorts them outside the lock, and takes pages from the front. A page's result is merged
with whatever lookups have added. What they add is due in the next pass, or in the next call of a pass in parts. A sealed log is listed again
until nothing is left, since it is about to be closed.

**Argument.** A contact's duty is in its watch, which only a verified page shortens, and only by the entries that the page was about. The
list decides when that happens, and not whether.

**Tests.** `TestMonitorEndsBesideLookups`. `TestAVersionThatALookupAddsDuringMonitorIsStillWatched` guards the merge.

**Cost.** One walk over the contacts under the lock for each pass. With a million due contacts, one replica and a shared machine, `Monitor` took
157 s. Of 7,595 lookups beside it, 99% took under 6.1 ms, and the slowest 129 ms. Before it, 99% took under 1.6 ms.

## After a recovery

The tester of devices, a model, read this from the code, and the tester of handsets, a model, showed it (handsets/04, class 2). An edge server had verified 60,000 values that a recovery lost, and its next `Monitor` held a lookup up for 41 s.
Each label was checked against every waiting notice, and all were judged under one hold of the lock. The waiting `CaveatReverted` notices now have an index by label, which is rebuilt from the notices and not stored, and `Monitor` judges
10,000 labels at a time. A page that fails does not stop the next. `TestJudgingALossCostsTheSameHoweverManyAreWaiting` shows it. The index costs one map entry for each such notice.
